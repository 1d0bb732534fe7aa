# A half-written copy made a deleted file count for good

Found by an independent test on real processes.

**How it showed.** While a worker was down, an unreadable file came to one of its paths on another, and went. The worker
returned without its file, which still counted.

**Cause.** Absent originals were struck off before the newcomer had been inspected.

**Fix.** A file that a survey leaves to its replicas keeps its absent originals.

**Test.** `tests/repair/test_old_disks.py`.
