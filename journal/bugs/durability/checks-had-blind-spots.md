# The checks had blind spots, and some rested on the machine's speed

**Found by** an independent review of the checks.

**It showed** in what runs met: no job moved in one of 111 jobs, no disk was ever mounted anew, and no planted bug was in a join, a
shard or a lake. Two expected failures passed on a fast machine, and so showed nothing.

**Cause.** Those states came only by chance, and those tests held seconds to a fixed limit.

| Gap | Fix | Test |
| --- | --- | --- |
| Moves | `run --moves` takes a file just as a long job has published, and fails unless a job moves. | `tests/faults/test_moves.py` |
| New disks | `faults.disks` mounts them above, at and beneath a table's folder, empty or written to. | `test_disks.py` |
| Plants | Rows lost in an exchange, keys split between shards, and a lake's rows left undeleted. | `test_plants_in_routes.py` |
| Modes that CI never ran | Five coordinators, the phases that lose all coordinators, and `slow`. | `test_five_coordinators.py`, `test_phases_of_coordinators.py`, `test_slow.py` |
| What 0.4.0 stored | Its folders and backups are fixtures too. It had made spare copies of packs, which may go. | `tests/upgrade` |
| Expected failures | All are strict. Those on cost compare two queries' CPU, in one process. | `tests/stages/test_wide_pivots.py`, `tests/purge/test_categories.py` |
| A deadline of 5 s | A first job waits for the warning, and the second's deadline is three times what that took. | `tests/e2e/test_limits.py` |
| A short run could end before its copier had tried each query, or a lake had been edited | Each goes on until it has. | `tests/faults/test_phases.py` |

**What did not work.** The first plant in a join sent rows to the wrong partition. An exchange in two levels refuses those, so
only some queries were wrong. With one of the usual queries, `--moves` missed in one run of two, as its jobs ended within
milliseconds of their first snapshot. It now has a query that costs seconds of CPU.

**What is left.** CI does not judge the times of `slow`, as other work on the machine changes them. A growing table's freshness, and a
worker's 0.7 s of silence in `test_frozen_holders.py`, are the product's own clocks, so those tests still need the nodes to get CPU.
