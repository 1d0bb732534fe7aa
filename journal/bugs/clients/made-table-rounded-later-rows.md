# A table that `CREATE TABLE AS` made rounded later rows

**Found by** an independent test of an analyst's week.

**How it showed.** A dbt model stored 148.1 for 148.07.

**Cause.** A `numeric` of any length got the scale of the first query, and the entry did not say that nobody had stated it.

**Fix.** Such a column has the kind `OPEN`, and an `INSERT` fails if its cast changes the figures. To widen at the `CREATE` would show 2.5 with 18 places and overflow products, and to widen later would rewrite the table. An earlier table cannot be told from one whose digits were stated.

**Test.** `test_a_made_table_does_not_round_later_rows` in `tests/writes/test_casts.py`.
