# `ARRAY(SELECT ...)` was refused as "A column by #"

**Found by:** An independent test of the core.

**How it showed:** The refusal named syntax that the query did not have.

**Cause:** DuckDB's parser writes that form as `array_agg(#1)`.

**Fix:** A `#` that has no place in the text is refused as `ARRAY(SELECT ...)`, with the advice to use `list`. The manual does not offer the form.

**Test:** `test_an_array_of_a_subquery_is_refused_by_its_own_name`, in `tests/sql/test_nested.py`.
