# Parts of a correlated condition changed when they were computed alone

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** A month was taken for 30 days, and -0.0 for 0.0. A cast inside `try` or `CASE` failed the job, also
in `lookup LEFT JOIN table`.

**Cause:** Each largest part that uses only the inner rows went beneath a DISTINCT, which merges equal values, and out
of its guard.

**Fix:** Intervals and floats that are not just compared take their text into the DISTINCT. Within `CASE`, `if`,
`coalesce`, `try` or a lambda that uses the outer query, only columns go beneath. The cost is a larger stage there.

**Test:** `tests/sql/test_nested.py`, with "equal intervals in a correlated condition" and "a guarded cast in a padded
join", among others.
