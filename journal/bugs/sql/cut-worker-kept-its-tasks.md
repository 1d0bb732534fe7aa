# A worker that was cut off from its peers kept its tasks

**Found by:** An independent test that recorded clients' requests while nodes were cut off.

**How it showed:** One of four workers reached the coordinators, but no other worker. Joins and windows took up to 223 s,
against 26 s when that worker was wholly cut off.

**Cause:** A bar only steered new tasks. Those that were queued on the worker, or that read its outputs, each waited for a
fetch to fail. A sound worker that had failed to fetch from it then counted as having tried the task, so the barred one
was next. Meanwhile the bar ran out, and it all began again.

**Fix:** When a worker is barred as cut off, its outputs are written off, and its tasks and their readers are recalled. A
worker that failed by a barred one's fault may try again before any barred one. Each culprit excuses only one try,
since a job whose files are all on the cut worker can end only there.

That was not enough on real processes. A task ends at its first failed fetch, so the cut worker accused its peers one by
one, and three of four were barred. Its accusations now add up, and those barred on its word alone are freed.

**Cost:** If only one link is cut, all the barred worker's outputs are made again, once for each bar.

**Test:** `test_a_worker_cut_off_from_its_peers_costs_one_failed_fetch`, in `tests/exchange/test_execution.py`. Its jobs
took 56 to 285 s of virtual time, and now take 31 to 39 s.
