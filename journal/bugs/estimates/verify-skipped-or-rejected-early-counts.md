# `verify` skipped a column of distinct counts, and rejected an order by it

**Found by:** A review of loosened checks, and an independent test of early answers.

**How it showed:** If one row of a distinct count had no upper bound, the column was not compared, and nothing said so. If the rows
were sorted by it, every other column was said to differ.

**Cause:** That count was the most values that any one read saw, so it depended on how the reads were divided.

**Fix:** It is the most that one chunk has in one pack, which no read parts. `verify` compares every column again. If an earlier
release's snapshot with such a count differs, it says that it cannot recompute it.

**Cost:** The lower bound of a distinct count with no key sample is lower until chunks are scanned. A read of samples sorts the
counted values, where it hashed them.

**Test:** `tests/estimate/test_repeating.py`, and the tampered count in `tests/e2e/test_ready_rows.py`.
