# A list of distinct intervals was ready while it lacked a value

**Found by:** An independent comparison of early answers before and after [keys of intervals got one spelling](../sql/equal-intervals-had-either-spelling.md).

**How it showed:** `SELECT DISTINCT to_days(x) FROM t` was ready with two of its three rows. Of integers it waits until it is exact.

**Cause:** A plan with no aggregate is a list of values. The key's spelling is kept as an aggregate, so this one passed for a total.

**Fix:** `Plan.has_aggregates` leaves spellings out, and all that asks whether a plan is such a list uses it.

**Test:** `test_a_list_of_distinct_intervals_waits_for_one_that_may_be_unseen`, in `tests/estimate/test_equal_keys.py`.
