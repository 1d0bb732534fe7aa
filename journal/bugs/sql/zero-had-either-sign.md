# A group's zero had either sign

**Found by:** The differential test.

**How it showed:** A key, an extreme or a quantile of both `0.0` and `-0.0` gave either, from one run to the next.

**Cause:** A merge keeps whichever it meets first.

**Fix:** A stage drops the sign where totals become groups, as fragments do.

**Cost:** A group that has only `-0.0` shows `0.0`. Each float key is copied once more.

**Test:** `test_a_zero_that_stands_for_both_...` in `tests/sql/test_routes.py`.

**Still open:** Zeros inside lists and structs may still show either sign. Intervals have
[a fix of their own](equal-intervals-had-either-spelling.md).
