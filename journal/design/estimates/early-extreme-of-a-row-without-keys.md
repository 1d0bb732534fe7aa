# A doubtful row without its keys kept the bound of its latest time

**Found by:** A reading of the code, for the bug in `early-top-n-of-many-groups.md`.

**How it showed:** An early snapshot of `SELECT max(ts) FROM sales GROUP BY item ORDER BY avg(price) DESC LIMIT 5` gave
each row's latest time so far as its lower bound. The rows were in doubt, and the groups that take their places may end
earlier. It takes no large table.

**Cause:** A doubtful row that does not show its keys must have bounds that cover its rivals. Those are worked out on
numbers. The `MIN` or `MAX` of a time or a text took its one bound straight from the value shown.

**Fix:** `judge` works out once which rows may change their group, and such a row's time or text has no bound.

**Test:** `test_a_time_or_a_text_bounds_no_group_that_may_take_its_place`, in `tests/estimate/test_many_groups.py`.
