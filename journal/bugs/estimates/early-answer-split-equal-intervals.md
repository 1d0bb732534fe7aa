# An early answer had two groups for equal intervals

**Found by:** A trial on a cluster of [the fix for their spelling](../sql/equal-intervals-had-either-spelling.md). The code before it did the same.

**How it showed:** A first snapshot had 9 rows where the answer has 6. `1 day` and `24:00:00` each had a part of the group's total.

**Cause:** An estimate matches keys by `create_sort_key`, which tells equal intervals apart.

**Fix:** It is given their normal form, as other sort keys are.

**Test:** `tests/estimate/test_equal_keys.py`.
