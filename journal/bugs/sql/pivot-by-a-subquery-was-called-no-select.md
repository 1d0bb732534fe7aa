# A PIVOT with a subquery after IN was refused as not a SELECT

**Found by:** A trial of the known issues.

**How it showed:** The message said that only a `SELECT` is supported, and named neither the cause nor a way out.

**Cause:** DuckDB makes two statements of it, the first of which creates a type.

**Fix:** It is refused by name, with what to write instead. The manual has never offered that form.

**Test:** `test_a_pivot_that_lists_its_values_by_a_subquery_...`, in `tests/sql/test_routes.py`.
