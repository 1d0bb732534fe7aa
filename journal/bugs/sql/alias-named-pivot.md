# A column called pivot broke a later join

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `SELECT k AS pivot ... JOIN ... ON ...` gave a parser error.

**Cause:** Any such word was taken for the start of a `PIVOT`, whose `ON` is given a mark.

**Fix:** One that follows `AS` or a dot is a name.

**Test:** `test_a_column_may_be_called_pivot`, in `tests/sql/test_nested.py`.
