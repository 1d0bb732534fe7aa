# `CREATE TABLE AS SELECT NULL` made a column that took no value

**Found by** trying peers' public reports.

**How it showed.** An `INSERT` failed, and so did the table once it outgrew a lookup.

**Cause.** It kept DuckDB's own type for a bare null.

**Fix.** The translation casts it to text. A first try did that to an `INSERT`'s nulls too, which then could not go into a `bytea`.

**Test.** `test_a_column_of_nulls_is_text` in `tests/writes/test_casts.py`.
