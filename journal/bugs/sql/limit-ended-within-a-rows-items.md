# An unordered LIMIT kept other items of a row once it was large

**Found by:** A reading of [an earlier fix](joined-limit-took-other-rows.md), and then a trial of 17 forms on both routes.

**How it showed:** A stage and fragments kept other parts of the row in which the limit ended. It took an unnested list
beside several matches, a `LEFT JOIN unnest`, or any other lateral join. A join to a sorted lookup was refused in fragments,
for want of a column `_chunk`.

**Cause:** With a lateral join, a stage kept DuckDB's order within a row. Fragments go by the items' places and then by value.
They also took a sorted lookup's order before the table's, and then dropped the table's numbering only in part.

**Fix:** A stage numbers the items of each list and sorts by those numbers, as fragments do. Under such a limit, the table's order
comes before a lookup's.

**Cost:** A stage makes one more column for each list.

**Test:** `test_one_rows_parts_go_by_their_places_...`, in `tests/sql/test_joined_limits.py`.
