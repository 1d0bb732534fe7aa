# Values came under the wrong name, and sorts used the wrong column

**Found by:** An independent test of exact answers against DuckDB's.

**How it showed:** `lookup.*` after `RIGHT JOIN ... USING` was shifted. `ORDER BY k` took a field, another
table's column or the last of a repeated name. Unaliased columns had no name, so `UNION ALL BY NAME` and
`NATURAL JOIN` missed them. `Δ` was read for `δ`. Some stars ended in an internal error.

**Cause:** The flattener guessed at names, and DuckDB's were attached by position, unchecked.

**Fix:** Subqueries' columns are named before any rewrite, and DuckDB numbers those that repeat. Case is
folded in ASCII alone. One function merges a `USING` for every kind of join. A plan whose columns are not
DuckDB's, in count and in name, is refused. A name that DuckDB accepts and we cannot read counts as
unsupported, so a small table runs whole.

**Test:** `test_it_gives_duckdbs_answer`, in `tests/sql/test_nested.py`, with "a lookup's star after a right
join", "a name that a CTE repeats", among others.
