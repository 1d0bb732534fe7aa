# A drain ended before its files had their copies

Found by a reproduction of the known issues on real processes, and an independent test of the pool under stress.

**How it showed.** With `copies=2` a drain took 0.1 s, and one lost disk just afterwards lost 149 of 150 files. A text
file that was closed just before a drain was left behind. So were all files, if the other disks were full for a moment.
The worker exited with 0 each time.

**Cause.** A worker could leave once no file had its last copy there, by the table's last version, or once no copy could
be made just then.

**Fix.** The coordinator asks every worker afresh for its replicas, holds each of the leaver's files to
`tables/safety.py`, and lists the leaver's disk for files that the table lacks (`repair/draining.py`). Without that
proof the worker exits with an error that names the files.

`faults.replicas --seed 7` then found one file short after a drain, twice. It had just been renamed on another worker, and the
model could count a replica of its old name before the drain. It now counts only the new name's. Reading for the cause showed
two more faults, both mended: workers that were slow to answer were taken for none that could help, and a leaver whose own copy
was in doubt was not waited for.

**Cost.** A drain copies every file that would be short, so it takes up to its 60 s, also in a rolling restart. A worker
with files waits 15 s for a coordinator, and exits with 1 when the whole cluster stops. The protocol has changed.

**Test.** `tests/repair/test_last_copies.py`, the three `test_a_drain_*`.
