# Two sums of one float shared too few totals

**Found by:** An independent test of shards.

**How it showed:** From shards, `sum(x), sum(greatest(x))` gave 1.3e9 for 2.5e14, or never ended.

**Cause:** Totals were shared by the start of their window and not by its end, and only one of the formulas was
widened.

**Fix:** They are shared by both ends, and widened together. The loop declines if nothing can be widened.

**Cost:** None.

**Test:** `tests/segments/test_reading.py::test_sums_that_share_their_totals_are_widened_together`.
