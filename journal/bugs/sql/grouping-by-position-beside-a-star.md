# `GROUPING()` failed where keys were positions beside a star

**Found by:** An independent test of SQL.

**How it showed:** `SELECT *, GROUPING() ... GROUP BY ROLLUP (1, 2)` failed to bind. With one key both by name and by position it
had a wrong bit. No release had this.

**Cause:** The keys are written in as its arguments. A star was taken for the item at a position, and a repeated key was listed
twice.

**Fix:** There the call stays bare, and the set of all the keys is written first, which keeps their order.

**Test:** `test_a_position_may_be_a_stars_or_repeat_a_key`, in `tests/sql/test_grouping.py`.
