# Stages and fragments disagreed on which conditions can fail

**Found by:** A review of the design.

**How it showed:** It has not shown in an answer. A stage took `regexp_matches('a', column)` to be safe, though a
row's pattern may be malformed. So samples could decide whether it failed.

**Cause:** Each had its own lists of functions and casts.

**Fix:** Both ask `model/sql/totality.py`. Each still walks its own form of expression.

**Cost:** None.

**Test:** `tests/sql/test_totality.py`.
