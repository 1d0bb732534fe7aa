# A second use of a union was aggregated for each arm

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** A view of two tables that was joined to its own average counted 4,720 rows for 2,090,
graded exact.

**Cause:** The arm was put in the union's place by a deep copy, which also reached the subqueries that shared
the view.

**Fix:** Every subquery becomes a stage first. Only the one path from the SELECT to its rows is then read as
each arm.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "a union joined to its own
aggregate", among others.
