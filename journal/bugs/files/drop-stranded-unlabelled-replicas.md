# A drop just after an upgrade stranded last copies

Found by an independent test on real processes.

**How it showed.** A table was dropped before its workers had started on the new release, and was added again. A fresh
count was 2,000 of 3,000.

**Cause.** 0.4.0's replicas have no labels, and only their table could give them any.

**Fix.** A table that ends leaves its replicas' labels in its name's history, until a purge.

**Cost.** A blob of a few hundred bytes for each replicated file.

**Test.** `tests/repair/test_hand_overs.py`.
