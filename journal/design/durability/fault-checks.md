# Checking the promises from the outside

The checker was written from the brief and the manual, without reading the source or its tests.
[docs/guide/promises.md](../../../docs/guide/promises.md) has what it checks. All runs were on one 32-core machine
that others shared, at a load average of 25 to 85, on 96 chunks of 20,000 rows, with 5 throttled
workers, 28 analysts, and a network namespace and a tmpfs for each node.

## Runs

`python -m faults run --seed S --coordinators N --faults ASKED`

| Seed | N | Commit | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3 | 9f2b1f7 | 30 | 30 | 30 | 196 | 1,310 | clean |
| 2 | 5 | 9f2b1f7 | 30 | 33 | 33 | 257 | 1,760 | clean |
| 3 | 3 | 09565a0 | 120 | 30 | 29 | 589 | 4,070 | **failed**, by a bug of the harness |
| 4 | 5 | 09565a0 | 120 | 34 | 34 | 638 | 4,344 | **failed**, the same |
| 5 | 3 | 9341d9a | 120 | 60 | 59 | 878 | 5,988 | **failed**, the same |
| 3 | 3 | 2c832e0 | 120 | 120 | 118 | 1,105 | 6,836 | clean |
| 4 | 5 | 2c832e0 | 120 | 122 | 117 | 1,417 | 9,345 | clean |
| 5 | 3 | 2c832e0 | 120 | 120 | 120 | 1,028 | 6,566 | clean |
| 6 | 5 | 2c832e0 | 120 | 121 | 119 | 1,314 | 8,384 | clean |
| 7 | 3 | 99c07b8 | 180 | 182 | 181 | 1,884 | 12,565 | clean |
| 8 | 3 | 99c07b8 | 180 | 181 | 181 | 1,697 | 10,442 | clean |
| 9 | 5 | 99c07b8 | 170 | 135 | 135 | 1,694 | 11,552 | **failed**: slow to recover |
| 10 | 3 | 87a3937 | 90 | 90 | 90 | 1,030 | 4,088 | clean; only disk faults, one-way cuts, and kills of all or at a write |
| 11 | 3 | 55a39f2 | 60 | 60 | 60 | 688 | 2,985 | clean |
| 9 | 5 | 4c84ce7 | 170 | 172 | 172 | 1,947 | 8,258 | clean, after the fix below |

The totals and the next table leave out that last run.
The ten clean runs come to 1,059 faults, 1,049 of them with 20 or more jobs running, 10,616 jobs,
64,281 snapshots and 569,480 calls. They are spread over five commits. In all 14 runs every
accepted job ended exact, no snapshot was wrong, changed or older than one already seen, and each of
the 14 queries had the same bits.

| Fault | In clean runs | In failed runs |
| --- | --- | --- |
| cut off | 61 | 16 |
| cut one way | 84 | 16 |
| cut some links | 65 | 19 |
| empty disk | 84 | 18 |
| full disk | 86 | 18 |
| kill | 60 | 16 |
| kill all coordinators | 22 | 4 |
| kill at a write | 26 | 3 |
| kill at an acknowledgement | 23 | 5 |
| kill every node | 21 | 2 |
| kill in a wide query | 44 | 11 |
| kill one process | 22 | 6 |
| long pause | 61 | 16 |
| lose packets | 58 | 17 |
| old disk | 79 | 15 |
| pause one process | 18 | 5 |
| short pause | 63 | 17 |
| skewed clock | 58 | 20 |
| slow | 58 | 17 |
| vanish | 66 | 18 |

A few timed kills found nothing to time themselves by and were plain kills, as their `detail` in the
record says. In seeds 1 and 2 that was every kill at a write, since I watched the wrong folder.

## The last check, at 127539c

A second checker, who had written none of the product or the harness, ran new seeds on one commit,
up to four at once, at a load average of 30 to 90.

| Seed | N | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21 | 3 | 50 | 51 | 51 | 507 | 2,225 | clean |
| 22 | 5 | 50 | 50 | 50 | 621 | 2,712 | clean |
| 23 | 3 | 180 | 180 | 180 | 1,561 | 6,881 | clean |
| 24 | 5 | 160 | 163 | 163 | 1,635 | 6,881 | clean |
| 25 | 5 | 100 | 102 | 101 | 1,153 | 4,976 | clean |
| 26 | 3 | 100 | 100 | 100 | 924 | 4,037 | **failed**: one job hung |
| 27 | 3 | 100 | 103 | 102 | 882 | 3,749 | clean |
| 28 | 5 | 80 | 81 | 81 | 678 | 3,117 | clean |
| 29 | 3 | 130 | 132 | 132 | 1,233 | 4,928 | clean |
| 30 | 5 | 120 | 120 | 120 | 1,018 | 4,461 | clean |

In all, 1,082 faults, 10,212 jobs and 43,967 snapshots. Each of the 20 kinds struck at least 18 times.
No snapshot was wrong, lost or out of order, and each query had the same bits in all ten runs.
`failover` with three coordinators, once: 1.55 to 2.95 s with a fault, and 1.09 to 1.38 s without.

The harness gained five checks first: a ready headline value is within four targets of the truth, a
ready snapshot has a headline row, no bound is NaN, the confidence is at least that asked for, and
the scanned set never shrinks. Before, nothing compared the sampled part of a value with the truth.
About a quarter of the snapshots of seeds 21 and 22 were ready and not exact, so the first is in use.

### Seed 26: a job that seemed a day old hung

A job was submitted 0.2 s after its coordinator's clock was set back from a day ahead, and its first
snapshot says that 86,400 s had elapsed. It was adopted five times, published six snapshots and
never scanned a chunk. It was still running, with no message, 180 s after the last fault. Six other
jobs of that run also seemed a day old, and finished.

The simulation has no wall clock of its own, so it had missed this. In a copy of it with
`Job.submitted` shifted, and no deadlines, jobs hang too:

| Submitted | Schedules of 1,000 in which a job does not finish |
| --- | --- |
| 60 s early | 0 |
| 600 s early | 4 |
| A day early | 242 |
| A day late | 2 |

The cause was the least gap between looks, 5% of the job's age with no cap: 72 minutes for that job.
3a769d1 caps it at a second, and the gap between snapshots at a minute. "A day early" then hung none
of 1,000, and it is now a test. "A day late" gives the planner a negative age, which the real process
never does, and was not run again.

At 3a769d1 the planner's author ran the harness unchanged on seed 26 and the new seeds 41 (five
coordinators) and 42, each with `--faults 100`. All three were clean, though seed 26 need not have
met the same one-second window. Seeds 0 to 99,999 of the simulation broke nothing.

### The simulation

Seeds 0 to 49,999 and the new seeds 100,000 to 199,999 broke nothing at 127539c. Minutes before, at
c917af6, eight seeds such as 4019 left a job hanging; the 515 schedules of the tests had missed it.
It came with 0f14115: a machine's remembered lateness kept a chunk's only holder out of use for
ever. That was fixed in the product, and the same seeds pass.

**Seed 14160: the test was wrong.** Before the simulation's first commit its author made the slow
worker's fault end on time. I rebuilt the old fault and got the same failing trace. A fault of 13 s
had stretched one step, on its chunks' only holder, to 135 s, while jobs have 120 s after the last
fault. Given longer, the job ends as it should. The new fault makes shorter stragglers, so I ran the
old one for 20,000 seeds with 400 s to finish, and none broke. The author also replaced a planted
bug that 1,500 seeds had missed. That plant was not kept, so I could not tell whether it was harmless
or shows a blind spot. Each of the 12 present is caught by seed 151.

## A third check, at a7d852e

A third checker, a model that had written none of the code, ran the harness unchanged on new seeds,
up to six at once, at a load average of up to about 65. No run was repeated or left out.

| Seed | N | `--users` | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 3 | 60,000 | 200 | 202 | 202 | 1,882 | 7,376 | clean |
| 102 | 5 | 60,000 | 200 | 201 | 200 | 2,058 | 7,984 | clean |
| 103 | 3 | 60,000 | 200 | 200 | 200 | 1,898 | 8,303 | clean |
| 104 | 5 | 60,000 | 200 | 202 | 202 | 2,012 | 7,264 | clean |
| 105 | 3 | 60,000 | 200 | 201 | 201 | 2,086 | 8,755 | clean |
| 106 | 3 | 1,000,000 | 80 | 81 | 81 | 323 | 1,219 | clean |
| 107 | 5 | 1,000,000 | 100 | 101 | 101 | 427 | 1,676 | clean |

In all, 1,188 faults, 10,686 jobs and 42,577 snapshots. Each of the 20 kinds struck at least 22 times,
and each query had the same bits in every run on the same files. `failover` with three coordinators,
once, beside seed 107: 1.51 to 2.76 s with a fault, and 1.41 to 1.95 s without. Seeds 200,000 to
219,999 of the simulation broke nothing.

**With 60,000 users, the wide queries do not reach the partitioned reduce.** On five workers with no
faults, none of the five wide or distinct queries made a reduce task, here or at 127539c. So runs on
that table say little about held runs and their fetches. With 1,000,000 users three of them do, one
with two partitions a task. Seeds 106 and 107 were added for that reason.

**The client's stand-in is slightly less strict** since it lists health checks apart (ce452d6). Of 11
bugs planted in the client, the old test caught all and the new one 10, among them every bug of ids,
keys, failover and shunning. It misses a needless health check after each successful submit, since
nothing counts those sent to a healthy coordinator. Two more plants pass all of `test_failover.py`:
a race that ignores its own coordinator's health, and one that ignores the other's failure.

**The simulation's checks are stricter** than at 2499526. Of nine bugs planted in the reduce, 500
schedules caught eight then and catch nine now. The ninth drops the last partition. Of five more in
the reduce of several partitions at once, they catch four. The fifth, which chooses that number anew
in mid-job, breaks 3 schedules of 6,000.

On a `LocalCluster` with three coordinators and two copies of each chunk on workers' disks, 108
submits made while a coordinator was paused for 0.06 to 4 s made 108 jobs, all exact. With both
holders of three chunks killed or paused, a job waited, named them within 6 s, and ended exact
once one returned.

## Seed 9: an empty coordinator took 126 s to return (fixed)

After fault 135, with about 8,900 snapshots stored, c2 and c3 lost their disks, and c3 was restarted
4 s later with its clock 5 s behind. It answered "c3 is starting" for 126 s. The harness allows 90.
It then joined, and every snapshot was read back from all five. Both logged "no coordinator has
blob". The rest of this section is by the engineer who fixed it, and who did read the source.

**Why it was slow.** A returning coordinator copied every blob before it started etcd: one call
for each, on eight threads that fought over the interpreter's lock. That took c2 about 23 s. c3 ran
under libfaketime, which makes such threads much slower. The first guess, repeated passes, has no
support: a failed pass logs a complaint, and there is none. Copying 3,000 blobs of 20 kB, in
seconds, one run each on the shared machine:

| Way | tmpfs | tmpfs, under libfaketime | Disk |
| --- | --- | --- | --- |
| One blob a call, 8 at once (before) | 1.96 | 6.36 | 3.74 |
| 64 a call, 4 at once | 1.00 | 2.55 | 1.99 |
| 64 a call, 2 at once (chosen) | 0.39 | 1.73 | 2.46 |
| 64 a call, 1 at once | 0.49 | 0.53 | 2.65 |

**The fix.** Batches alone would only put the failure off. Copying nothing first would lose data
when disks are emptied in turn, since `/health` is the sign that the next may go. So a coordinator
now copies first only the blobs that no majority holds without it, and the rest while it serves.
With 10,000 blobs of 4 kB that wait fell from 4.51 s to 0.04 s, and with 100,000 it is 0.44 s
(`experiments/durability/durability_catch_up.py`). It still lists every blob, each peer within 3 s. And a disk
that is emptied before an earlier one has filled must copy what that one lacks.

**No data was lost.** The messages name eight blobs of eight jobs. All were running while c0 and c2
were paused and c1 was cut off, when writes failed short of a majority, and all were then adopted.
Such a write leaves copies that no commit names. The jobs ended 21 to 28 s before the disks were
emptied, so the 30 s sweep was due. Catching up listed those copies, the sweep took them, and the
fetch found none. The disks are gone, so that sequence is inferred, and a test now stages it. What
the record shows is that all 59 snapshots of those jobs were read back afterwards from each of the
five coordinators. Now a blob is reported lost only if the ledger names it.

**The rerun**, once, at 4c84ce7, with the same command, seed and limits: clean. It met the same
faults. c2 was ready 4.0 s after its start. c3 was ready 3.5 s after its skewed restart, and had
every blob after 18 s. No coordinator reported a lost blob. One thing differed: the run was held to
five cores of the shared machine. It stored less, so the two lacked 6,400 blobs at that point, and
7,300 when both were given old disks a minute later.

## Seeds 3, 4 and 5: the harness was wrong

Each stopped at its first coordinator with a skewed clock, whose planners exited in a loop. Under
libfaketime 0.9.10 with the monotonic clock left alone, a bare `time.sleep(0.3)` raises EINVAL in
Python 3.11, with no Foresum involved. Skewed nodes now load a `time.sleep` that waits on an event.
A reviewer who had not written that reproduced the error and judged the test as strict as before.
The same seeds then passed. The planners logged no reason for exiting, which is the product's fault.

## Can it fail?

| Plant | Caught as | Findings in one short run |
| --- | --- | --- |
| `double_count` | Subtotals and exact answers that differ from DuckDB's | 201 and 157 |
| `stale_read` | An older newest version, after a client had a newer one | 27 |
| `early_ack` | Acknowledged snapshots not found after all coordinators were killed | 6,912 |

I used the plants unread. `tests/faults/test_check.py` also tampers with a sound record in seven
ways. Writing it showed that the oracle crashed after some findings, which clean runs never reach.

## Losing a coordinator

`python -m faults failover`: the longest that any job went without a snapshot, in seconds. Each
coordinator was lost once in each way, on an otherwise idle cluster. The target is 5 s.

| Fault | Three coordinators | Five |
| --- | --- | --- |
| None | 0.55 to 0.74 | 0.61 to 0.81 |
| Killed | 2.34 to 2.71 | 1.48 to 2.15 |
| Paused | 1.90 to 2.12 | 1.97 to 2.51 |
| Cut off from everything | 1.79 to 2.07 | 1.60 to 2.38 |
| Cut off from the nodes, but not from clients | 1.47 to 2.37 | 1.65 to 2.47 |

## A straggler with the top-ranked chunk

`python -m faults straggler --repeats 3` on 48 chunks of 64 MB, with 8 throttled workers. Seconds to
ready: the median, and in brackets the most. The limit is 1.5 times the fault-free median plus 1 s.
On a shared path either of two workers could be the one, so both were tried.

| Query | Table | Fault-free | Limit | Paused | 20 times slower |
| --- | --- | --- | --- | --- | --- |
| `premium` to 0.8%, 2 chunks scanned | shared | 0.22 | 1.33 | 0.92 (0.94), 0.43 (0.45) | 0.58 (0.83), 0.43 (0.45) |
| The same, 6 scanned | workers' disks | 0.47 | 1.71 | 1.23 (1.24) | 0.58 (0.64) |
| `fraud`, all 48 scanned | shared | 0.22 | 1.33 | 1.09 (1.30), 1.33 (1.33) | 0.76 (0.95), 0.99 (1.19) |
| The same | workers' disks | 0.26 | 1.39 | **1.64 (1.71)** | 1.05 (1.27) |
| `fraud` at 55a39f2, after a fix | shared | 0.20 | 1.30 | 0.81 (0.81), 1.14 (**1.39**) | 1.19 (**1.94**), 0.96 (**1.82**) |
| The same | workers' disks | 0.36 | 1.54 | 1.18 (1.49) | 1.27 (1.36) |

The miss led to a fix: each new task had renewed a silent worker's timer. Since then every median is
within the limit, but single runs pass it in three of the six cases. The machine's load was about
60, and I have not told its part from the product's.

Part of it was the product's. A slowed worker predicts its queue from CPU time, so it still reported
a short one, and chunks recalled from it were dealt straight back. A job now remembers how late each
machine has been, and counts that as its wait. With `--repeats 5` at a load of about 20, every run
was within the limit: on a shared path 1.11 s at most against 1.28 s, and on workers' disks 1.19 s
against 1.36 s. The load fell too, so the two causes are still not told apart.

## Choices

- The harness starts itself again in new network, mount and process namespaces, and does not add
  links to the machine's own. Whatever way it ends, nothing is left to clean up.
- Analysts and probers use raw HTTP as well as the Python client, because the client is documented
  never to step back, and so could hide a stale coordinator.
- Faults are dealt in rounds from the seed alone. Independent threads would inject more a second,
  but their victims would depend on timing.

## Not shown

- Power loss. A killed node's unsynced writes survive, and on a tmpfs `fsync` does nothing.
- Real machines, a skewed clock in etcd, and whether bounds cover the truth as often as they say.
- Recovery time under load, other than against the 90 s limit.

## A fourth check, at c4e7af6

A fourth checker, a model that had written none of the code, ran the harness unchanged on new seeds,
five at once, at a load average of up to about 22. No run was repeated or left out.

| Seed | N | `--users` | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 3 | 60,000 | 100 | 101 | 101 | 905 | 3,964 | clean |
| 202 | 5 | 60,000 | 100 | 102 | 102 | 1,059 | 4,837 | clean |
| 203 | 3 | 60,000 | 100 | 100 | 100 | 870 | 3,363 | clean |
| 204 | 3 | 1,000,000 | 50 | 50 | 50 | 267 | 1,041 | clean |
| 205 | 5 | 1,000,000 | 50 | 50 | 50 | 247 | 1,093 | clean |

In all, 403 faults, 3,348 jobs and 14,298 snapshots. Each of the 20 kinds struck at least 5 times,
and each query had the same bits in every run on the same files. The harness has five workers, so
it does not reach what has changed for large pools since a7d852e: slower heartbeats and wider
reduces begin above 250 workers, and the limit on sent state falls below its old floor above 40.

`tests/client/test_failover.py` now catches the three plants that passed it at a7d852e. Each failed
one test in three runs of three. With no plant, all 28 tests passed each time.

| Plant | Caught by |
| --- | --- |
| A health check after each successful submit | `test_submits_are_spread_over_the_coordinators` |
| A race that ignores its own coordinator's health | `test_a_slow_submit_is_not_repeated_while_its_coordinator_is_healthy` |
| A race without `or rival.exception()` | `test_a_silent_coordinator_is_kept_while_the_other_is_unwell` |

## At f7c8d26

The author ran the unchanged harness, ten runs at once: seeds 301 to 308 with 115 faults asked on the
60,000-user table, and 309 and 310 with 50 on the million-user one. Odd seeds had five coordinators
and even ones three. All were clean: 1,026 faults (1,018 under 20 jobs or more), 9,100 jobs and 39,320
snapshots.

`failover` took 1.66 to 2.85 s with a fault. `straggler`, on the two queries above, was within its
limit in every median. The closest single run took 1.31 s against a limit of 1.31.

## A fifth check, at 2268430

A fifth checker, a model that had written none of the code, ran the harness unchanged on new seeds,
up to six at once, at a load average of up to about 150. No run was repeated or left out.

| Seed | N | `--users` | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | 3 | 1,000,000 | 55 | 57 | 57 | 222 | 957 | clean |
| 402 | 5 | 1,000,000 | 55 | 57 | 55 | 424 | 1,652 | clean |
| 403 | 3 | 60,000 | 115 | 115 | 115 | 1,276 | 5,751 | clean |
| 404 | 5 | 60,000 | 115 | 117 | 117 | 1,157 | 5,293 | clean |
| 405 | 3 | 60,000 | 115 | 117 | 113 | 1,172 | 5,320 | clean |
| 406 | 5 | 60,000 | 115 | 115 | 114 | 1,093 | 5,008 | clean |
| 407 | 3 | 1,000,000 | 55 | 55 | 48 | 438 | 1,565 | clean |
| 408 | 5 | 1,000,000 | 55 | 55 | 55 | 320 | 1,202 | clean |
| 409 | 3 | 60,000 | 115 | 117 | 116 | 1,054 | 4,567 | clean |
| 410 | 5 | 60,000 | 115 | 116 | 115 | 1,482 | 6,450 | clean |
| 411 | 3 | 60,000 | 115 | 115 | 115 | 1,178 | 5,017 | clean |
| 412 | 5 | 60,000 | 115 | 116 | 112 | 1,158 | 4,839 | clean |

In all, 1,152 faults, 10,974 jobs and 47,621 snapshots. Each of the 20 kinds struck at least 21 times,
and each query had the same bits in every run on the same files.

### Eighty workers, and crowds

`experiments/durability/large_pool_faults.py` puts the harness's load and checks on a `LocalCluster` with three
coordinators and 80 throttled workers. It kills or pauses, for 0.5 to 14 s, one worker, 30% or 60% of
them, every holder of the packs, a gatherer or its source just as the gather is sent, and one or two
coordinators. The planners note what they meet, so that the new paths are known to have run.

| Seed | Chunks, `--users` | Faults (under 20 jobs or more) | Jobs | Snapshots | Met | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 421 | 320, 1,000,000 | 42 (7) | 2,320 | 6,303 | 2,695 gathers, 26 of them failed or given up; no lost pack | clean |
| 422, crowds | 96, 1,000,000 | 4 (1) | 2,056 | 5,058 | 1,600 submits in four bursts | clean |
| 423 | 320, 60,000 | 36 (28) | 8,700 | 23,704 | 201 lost reads, packs asked for again 99 times; no gather | clean |
| 424 | 320, 1,000,000 | 48 (30) | 4,910 | 13,440 | 12,956 gathers, 10,404 of them shared among members, 163 failed or given up; 232 lost reads | clean |

Seed 421 had 24 analysts and no fault on the packs' holders. The script then got that fault, and 32
analysts. Seed 424 lowered `GATHER_BYTES` to 2 MB and `LAYER_ROWS_EACH` to 1, so that gathers were
shared and packs had only three holders. Its answers had the same bits as seed 421's. In all three
the planners excused workers that fell quiet together.

Each of the 1,600 submits made one job, which ended exact within 20 s of the fault. The slowest
submit of a burst took 5.4 to 10.0 s, on the overloaded machine. While two coordinators were lost,
the third answered no read and no submit. On a small cluster that was busy with reads, its `/health`
was last 200 at 0.24 s after the other two were paused, and 503 by 0.76 s, three times of three.

### In a crowd, a submit waits 5.3 s for a paused coordinator

docs/reference/python.md says that a connection leaves a paused coordinator within two seconds, and a submit
after about 0.12 s if another answers. Since cf7ac0c neither holds in a crowd. With one coordinator
paused, new connections that tried it first took:

| Submits a second to each of the others | `crowded` | Seconds to submit |
| --- | --- | --- |
| 2 | no | 0.13, seven times |
| 12 | yes | 5.26 to 5.27, four times |

The other two answered submits in 0.01 s throughout. A crowded rival proves nothing to the client, so
it waits out `RACED * SILENCE`, 5.25 s. A crowd is 16 submits in 2 s, however quickly they are
answered. The wait is also over the 5 s allowed for a failover, and `failover` makes no crowd, so it
cannot see this. No answer was wrong. It was not fixed in this check.

### Timings

At a load average of 0.7 to 2.3, with up to three of these at once:

| Command | Result |
| --- | --- |
| `failover`, 60,000-user table | 1.77 to 2.65 s with a fault, and 1.21 to 1.41 s without |
| `failover`, 48 chunks of 64 MB | No figure. Its two cheap workers had not begun a job after 300 s, presumably still sampling. A second try was stopped sooner. |
| `straggler --query fraud`, and `straggler --error 0.008` | No figure: both are now ready with no chunk scanned, and the command asks for a lower error. |
| `straggler --query fraud --error 0.008` | Limit 1.20 s. Medians 0.81 to 1.06 s, and 1.15 s at most. |
| `straggler --error 0.004` | Limits 1.26 and 1.39 s. Medians 0.38 to 0.97 s, and 1.01 s at most. |

### The tests that changed

**The Ctrl-C test of 5b729b7 is at least as strict as the old one.** Both pass with no plant.

| Plant | Old | New |
| --- | --- | --- |
| No cancel; exit status 0; no answer; the interrupt not caught; no bounds; the answer twice; waiting for the job's end | caught | caught |
| Bounds swapped | missed | caught |
| The snapshot is not fetched again after the cancel | 0 of 6 runs | 1 of 6 |
| The first snapshot in place of the newest | 0 of 6 | 0 of 6 |

So neither shows that the answer kept is the *best* one.

**The two crowd tests of `tests/client/test_failover.py` fail when their code is broken.** Each plant
ran twice. The first test caught six: `crowded` ignored, inverted, or asked of the wrong coordinator,
a plain health check of the rival, and the rival's failure ignored or fatal. The second caught a submit
that waits for an hour, but only by hanging. Both pass with `RACED` at 1 or 30. They also pass if a
coordinator never says `crowded`, and the only other test of that field asks just that it be a boolean.

### Not checked

- In the manual, but not in the harness: the client's times to leave a coordinator, the 1.5 s to a sign
  of life, the 6 s to `Unavailable`, faults during a sample build, damaged blobs or packs, and the
  messages of a waiting job. Nor is anything that docs/guide/promises.md lists as unchecked.
- On the large pool: partitions, lost disks, clocks, five coordinators, TLS, quantiles, and more than
  80 workers. Nothing showed that a planner's writes were in fact held back by their pacing.
- Whether bounds cover the truth as often as they say while packs are lost. Only the check for a miss
  of four targets applied.

## A sixth check, at 4052ceb

The sixth checker was a model that had written none of the code. The seventh wrote this from its
report and its verdicts. It ran the harness unchanged at a load average of 30 to 70. No run was
repeated or left out, and all were clean. Each of the 20 kinds struck at least 21 times.

| Seeds | N | `--users` | Faults | Under 20 jobs or more | Jobs | Snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 503 to 506, 509 to 512 | 3 if odd, else 5 | 60,000 | 925 | 922 | 6,352 | 30,545 |
| 501, 502, 507, 508 | the same | 1,000,000 | 226 | 224 | 815 | 3,755 |
| 522, crowds on 80 workers | 3 | 1,000,000 | 4 | 0 | 1,900 | 4,736 |

The 1,600 submits of the crowds made 1,600 jobs. `failover` took 1.70 to 2.77 s.

- **c229b41 fixed the fifth check's finding.** A submit left a paused coordinator in 0.13 to 0.18 s at
  12 submits a second, and in 3.59 to 4.15 s in bursts of 300. At 30 a second it took 3.52 s for the
  first 3 s after a pause, since the stall itself makes a crowd.
- **With no crowd, a submit could wait 3.5 s for a paused coordinator.** It did so if the one rival that
  it asked was electing a leader (46 of 72 submits within 0.5 s of a pause) or, with five
  coordinators, was dead or paused too. 20dc3b5 is the fix.
- 500 early hang-ups logged no error, against 295 before. uvloop logged "Fatal error on SSL protocol
  ... the handler is closed" 7 times in the 12 runs.
- With the default port of 4052ceb the harness is as strict as before: given a URL with no port,
  `watch` caught a planted stale read. It still misreads `http://[::1]`, a trailing slash, spaces and
  repeated schemes.
- `test_submits_are_a_crowd_only_when_they_pile_up` caught 9 of 12 plants. 20dc3b5 tightened it.

Not checked: `straggler`, submit times under a partition, the 1.5 s to a sign of life, and the 6 s to
`Unavailable`.

## A seventh check, at 20dc3b5

A seventh checker, a model that had written none of the code, ran the harness unchanged on new seeds,
all eleven at once, at a load average of up to 190. No run was repeated or left out.

| Seed | N | `--users` | Asked | Faults | Under 20 jobs or more | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | 3 | 1,000,000 | 50 | 50 | 50 | 197 | 832 | clean |
| 602 | 5 | 1,000,000 | 50 | 50 | 50 | 161 | 760 | clean |
| 603 | 3 | 60,000 | 115 | 115 | 115 | 451 | 2,404 | clean |
| 604 | 5 | 60,000 | 115 | 118 | 118 | 517 | 2,712 | clean |
| 605 | 3 | 60,000 | 115 | 116 | 116 | 425 | 2,411 | clean |
| 606 | 5 | 60,000 | 115 | 117 | 117 | 510 | 2,667 | clean |
| 607 | 3 | 60,000 | 115 | 116 | 115 | 554 | 2,942 | clean |
| 608 | 5 | 60,000 | 115 | 117 | 117 | 525 | 2,826 | clean |
| 609 | 3 | 60,000 | 115 | 115 | 113 | 417 | 2,111 | clean |
| 610 | 5 | 60,000 | 115 | 115 | 115 | 516 | 2,800 | clean |
| 611 | 3 | 1,000,000 | 50 | 51 | 51 | 161 | 761 | clean |

In all, 1,080 faults, 4,434 jobs and 23,226 snapshots. Each of the 20 kinds struck at least 17 times,
and each query had the same bits in every run on the same files. One run of crowds on 80 workers, seed
622, was clean too: 4 faults among 1,600 submits, 1,829 jobs and 5,084 snapshots.

The nodes logged one kind of error, 108 times: uvloop's "Fatal error on SSL protocol", on a write to a
closed connection. Why there were more than in the sixth check was not looked into.

### Timings

Up to four of these ran at once, on a machine that was 73 to 96% idle.

| Command | Result |
| --- | --- |
| `failover`, 60,000-user table | Limit 5 s. 1.96 to 3.23 s with a fault, and 1.58 to 2.70 s without. |
| `straggler --query fraud --error 0.008 --repeats 3` | Limits 1.32 and 1.29 s. Medians 0.85 to 1.17 s, and 1.24 and 1.25 s at most. |
| `straggler --error 0.004 --repeats 3` | Limits 1.32 and 1.43 s. Medians 0.42 to 1.04 s, and 1.00 and 1.04 s at most. |

All are within their limits, but slower than in the fifth check, with no fault too: there `failover`
took 1.21 to 1.41 s, and in the sixth 1.86 to 2.32 s. The cause was not looked for.

### How soon a submit leaves a silent coordinator

The sixth check's finding is fixed: of the same 72 submits, none took over 1.58 s. In the table, new
connections tried the faulty coordinator first, from 0 to 2.5 s after the fault.

| Fault | N | Submits | Seconds, quiet | Beside the eleven runs |
| --- | --- | --- | --- | --- |
| Paused | 3, 5 | 55 | 0.15 to 1.42 | 0.19 to 1.33 |
| Cut off | 3 | 15 | 0.15 to 1.55 | 0.18 to 1.47 |
| Cut off from the nodes only, so that it refuses | 3 | 15 | 1.03 to 1.09 | 0.37 to 1.24 |
| Paused, and the next one dead | 5 | 15 | 0.20 to 1.31 | 0.29 to 1.07 |
| It and the next one paused, or cut off | 5 | 30 | 0.92 to 1.00 | 0.96 to 1.62 |

With no quorum a submit moved on after 3.51 s, and made one job. In a crowd it took 3.52 to 4.26 s,
and two bursts of 300 made 600 jobs. A read left a paused coordinator in 1.76 s.

docs/reference/python.md is too hopeful in two places. Neither was fixed in this check.

- **"About 0.15 s after another is able to serve" can be 0.9 s, if the leader was lost.** A rival's
  `/health` may wait out the election and then answer 200. The client takes that wait for slowness, and
  allows twice as long again. In one case the rival was asked at 0.10 s and answered at 0.53 s, and the
  submit moved at 1.41 s.
- **"0.6 s later for each further silent one" is 0.78 s,** since that one is then tried and left in its
  turn.

### The tests that changed

`test_submits_are_a_crowd_only_when_they_pile_up` now catches 11 of the sixth check's 12 plants. It
misses a crowd that is declared only once a submit ends. The tests of silent coordinators in
`tests/client/test_failover.py` caught five of six plants: a rival not asked again, only one rival, no
turns, `crowded` ignored, and an unwell rival taken for well. They pass with `TURN` at 3 s.

### Not checked

The `pool` mode of `experiments/durability/large_pool_faults.py`, `failover` with five coordinators, and separate
machines. Nor was anything that the fifth check left unchecked, but for the client's times.

Afterwards the product's author corrected those two sentences of the manual, and ran `failover` at
2268430 and 20dc3b5 side by side. The gaps were 1.94 to 2.48 s and 1.64 to 2.71 s with no fault, and at
most 3.05 and 3.66 s with one. So the older code is as slow now, and the host is the likely cause.

## Ten machines again, at 2268430

The faults of docs/guide/promises.md ran twice on one cluster, by the product's author.

The first run is void. Its URL named no ports, and the harness's raw clients called 443 where the Python
client calls 7400. So every raw call failed, and I stopped it during the read-back. I read only the
start of its verdict, where every finding is a refused connection. The harness now has the default port.

The second had the ports, and the first's 5,000 jobs as history. It was clean: 3,581 jobs and 10,049
snapshots. The replaced coordinator lacked 23,689 blobs, copied 8,060 first, and was ready in 31 s.

## The figures of 0.1.0

No promise broke in these runs, on one 32-core machine.

| Runs | Commit | Coordinators | Workers | Faults | Jobs | Snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 8 of `run`, with `--users 60000` | `20dc3b5` | 3 or 5 | 5 | 929 | 3,915 | 20,873 |
| 3 of `run`, with `--users 1000000` | `20dc3b5` | 3 or 5 | 5 | 151 | 519 | 2,353 |
| 1 of `experiments/durability/large_pool_faults.py`: a coordinator lost among 400 submits at once | `20dc3b5` | 3 | 80 | 4 | 1,829 | 5,084 |
| 3 of the same: kills and pauses, of up to 60% of the workers | `2268430` | 3 | 80 | 126 | 15,930 | 43,447 |

Of the 1,080 faults of `run`, 1,077 struck with 20 or more jobs running. With 60,000 users no run is
large enough to be held and reduced on workers, so run both tables.

| Timing, at `20dc3b5` | Measured | Limit |
| --- | --- | --- |
| `failover`, on the 60,000-user table | 1.96 to 3.23 s | 5 s |
| `straggler --query fraud --error 0.008 --repeats 3`, on 48 chunks of 64 MB | 1.24 s at most on a shared path, 1.25 s on workers' disks | 1.32 s, 1.29 s |
| `straggler --error 0.004 --repeats 3`, on the same | 1.00 s, 1.04 s | 1.32 s, 1.43 s |

At the same commit, a submit that goes first to a paused or cut-off coordinator takes 0.15 s, or up to
1.6 s if the others must elect a leader. With two of five silent it takes 0.9 to 1.4 s. While the others
are `crowded` it takes 3.5 to 4.3 s, which `failover` does not measure.

### The ten machines' faults

`watch` ran for 320 s on ten one-core virtual machines: three coordinators, six throttled workers and
the watcher, over TLS. A power loss here kills a machine's processes without closing their
connections, and drops what they had not synced.

| Fault | Times |
| --- | --- |
| Power loss on one coordinator; on one worker; on all coordinators; on all nine nodes | 2, 1, 1, 1 |
| A coordinator cut off both ways; one way; with half the workers; all three from each other | 1 each |
| One coordinator cut off, then power lost on the other two, of which one comes back empty | 1 |
| A coordinator's machine destroyed, and replaced by an empty one | 1 |

It recorded 3,581 jobs and 10,049 snapshots. No promise broke, no acknowledged snapshot was lost, and
every accepted job ended exact. That is one run, at commit `2268430`. Torn disk blocks, and disks
that lie about `fsync`, have not been tested.

## An eighth check: rollups, executors and changing files

The checker was a model that had written none of the product. It read the brief and the manual for
the promises, and the source to aim its faults and to find causes. The load average was 25 to 150.

### What the harness lacked

| Promise | Added |
| --- | --- |
| A lost, damaged or outdated rollup costs only time | Four faults on packs, and a plant that keeps a removed file's rows |
| An executor can be killed | Executors or their parents killed, and executors paused, on workers and coordinators |
| A job counts one version of its table, fails by name on a changed file, and says if it is stale | A table whose files change, with an oracle for each edition |
| Early answers and scans, now that rollups are the default | A table without rollups, and a count of the jobs that went each way |
| Early distinct counts and extremes; exact quantiles | Six queries, and the rule that an extreme's bounds always hold |
| Reuse | Twins. Every submit had its own seed, so no earlier check had one job copy another. |
| No older attempt at a table write lands | Writers deliver old attempts themselves. The planted test had needed a lucky pause. |

### What it found

| Seed | Commit | Fault | Cause | Fix |
| --- | --- | --- | --- | --- |
| 700 | d01a549 | A disk that was full for 6 s failed three small jobs. | Any job with 0.5% of the disk was blamed, and failed at once. | 7e130e2, 37c7c6c |
| 702 | a16be91 | One kill of a coordinator's executors failed a job, twice. | Each retry took an idle executor that was dead too. | 27aa338 |
| 700 to 703 | both | On a busy pool, adding a 1 kB file took up to 169 s. | All table work was one user, predicted 30 times too dear, and ranked as a flood. | be511b5 |
| none | 6186cd8 | A paused worker held up a build for 120 s. Its test passed by waiting. | Views were chosen on one worker at a time. | aad667c |

No answer was wrong. Twice the new checks were at fault, and the same records were clean once they were
mended: seed 701 counted a rightful failure on a changed file, and in seed 703 a job that was tried
against the wrong edition set a query's bits.

### Runs before the last

| Seed | Commit | Kinds | Faults | Jobs | Verdict |
| --- | --- | --- | --- | --- | --- |
| 700 | d01a549 | the old harness | 30 | 293 | **failed** |
| 701 | before 1c98908 | all | 30 | 180 | clean when checked again |
| 702 | a16be91 | executors, processes, packs, full disk | 51 | 478 | **failed** |
| 703 | a16be91 | all | 32 | 176 | clean when checked again |
| 704 | f2f27b1 | kills, pauses, packs, old disk; `--jobs 3` | 151 | 1,093 | clean |
| 705 | after be511b5 | all; five coordinators | 30 | 667 | clean |
| 700, 702 | after 27aa338 | all; as 702 above | 33, 51 | 224, 617 | clean |
| 710 | the same | pauses, executors, packs; `--jobs 3` | 40 | 127 | clean |
| 711 | the same | full disk, executors killed | 31 | 211 | clean |
| 712 | 6186cd8 | pauses, executors, packs; `--jobs 0` | 92 | 296 | clean |

New kinds give seed 700 another schedule, so 711 was aimed at its fault. Rollups that the traffic
chose served jobs only with `--jobs 0`. With more, none was in use by the end of any run: builds wait
behind all queries, and faults start them again.

### The last runs

docs/guide/promises.md has their figures. Seeds 801, 803, 805 and 806 ran at 6186cd8, and 807 at aad667c.
Seeds 802 and 804, with five coordinators, were stopped after about 16 and 13 faults to relieve the
machine, and have no verdict. `failover` ran at 6186cd8.

The simulation broke nothing in 6,000 schedules at f2f27b1, and 0 of 4,000 broke at aad667c. A run of
40,000 at 6186cd8 had listed no broken seed when its time ran out, after an unknown number.

### The tests that changed

| Test | Finding | Now |
| --- | --- | --- |
| The simulation's three pinned seeds | Passed with their fix taken out | A planner test that fails without it |
| A rollup answers for bad copies | Failed by chance: its own 30 polling jobs brought new rollups, and a scan | Polls less, on a table of its own |
| A bad chunk fails the job | Had come to test only the rollup's path | Both paths, each asserted |
| etcd's port | Its successor needs root | etcd has no network socket, for any account |
| A later version keeps its scanned chunks | Needed an early snapshot to turn up | Makes its own |
| Planners counted; a job's rests; a truncated run; a flood that is under way | Each had lost a bound or a case | Restored |
| A user's reads go cheapest first | Now true only between sizes four times apart, by design | Tested so |
| A flood leaves most of the machine to another's sweep | A ready job's sweep now keeps 15%, and 50% after 40 s, by design | Left |

The other replacements were read, and are as strict as before.

## A ninth check: gateways, groups and tables that follow

On 32 chunks of 20,000 rows, several runs at a time on 14 cores, at a load average of 25 to 115.
c58012f and 0006337 have the same source.

| Command | Seed | Commit | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `run` | 901 | c58012f | 45 | 923 | 1,875 | **failed** |
| `peak` | 902 | c58012f | 9 | 1,636 | 2,703 | clean |
| `run`, five coordinators | 911 | 0006337 | 71 | 1,625 | 3,360 | clean |
| `overload` | 912 | 0006337 | 0 | 49 | 151 | clean |
| `peak` | 914 | 0006337 | 9 | 2,082 | 3,121 | clean |
| `run` | 921 | da2693a | 33 | 769 | 1,511 | clean |
| `run` | 901 | d105477 | 45 | 787 | 1,736 | **failed** |

No value was wrong. Seed 901 found two faults, and d105477 mends both:

- A pinned table was stale on one coordinator, and a job on another did not say so. Each kept that in
  its own memory. With a file rewritten through a hard link, it came 8 times of 8, and 0 of 8 once mended.
- The story of a job that had moved to a new version failed with a `KeyError`. It seems to have come from
  the planner that had the job before. It was seen once, and has no test of its own.

### Beside the harness

A script, which is not kept, ran 11 clients against a `LocalCluster` of three coordinators and four workers,
twice at 0006337 and once at d105477. It killed and paused coordinators, gateways and workers, and deleted
packs: 43 faults. Nothing broke.

| Checked | Count |
| --- | --- |
| Exact answers equal DuckDB's, versions rise, and each chunk is listed once | 2,322 jobs. 1,252 read the layout, and over 200 reads were of merged rollups. |
| A Postgres statement gives DuckDB's rows, or an error | 1,382 answers |
| After a revoke, no coordinator gives the job, its log or a new job, by HTTP or Postgres | 318 revokes, 9,370 denials |

### The tests that changed in this check

| Test | Finding |
| --- | --- |
| `Overloaded` is excused in every run | As strict: it is a `Refused`, which was excused. Seeds 901 and 902 never met it. Nothing fails a needless refusal. |
| Damage tests and the changing table are pinned | Their assertions are the same. The harness's two following tables cover the default. |
| S3 jobs that overlap | New, and looser than its first form: 14 of 30 jobs may fail by name, as documented. None may be wrong. |
| Gathering | The same assertions, but it also turns merge trees off. So its failed gathers do not meet the default tuning. |
| The planted bug in brackets | Weaker: it is now sought in schedules made for it, and no longer shows that ordinary ones find it. |
| Many refreshes leave few packs | Weaker by design: one more pack a layer. |
| A refused caller's greeting | A little weaker: any bytes may follow it. That no order is obeyed is still checked. |

The other replacements are as strict as before. Of the upgrade tests, only the assertions on packs were read.

### Not checked this time

`failover`, `straggler`, the simulation, S3, power loss and several machines. Nor were early bounds from the
layout, streams that are open at a revoke, or private tables with certificates or under partitions.
`peak` and `overload` were not repeated at d105477.

## A tenth check: moves, stages, rows, views, the audit log and purges

On 32 chunks of 20,000 rows, up to four runs at a time on a shared machine of 32 cores, at a load average of 40 to 130.

| Command | Seed | Commit | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `run --layout` | 1001 | 906433d | 46 | 765 | 1,329 | clean |
| `peak` | 1002 | 906433d | 9 | 1,687 | 2,753 | clean |
| The features' script | 1003 | 906433d | 30 | 363 | 586 | **failed** |
| The features' script, in groups | 1004 | 906433d | 41 | 364 | 669 | clean |
| `run --jobs 8`, with purges | 1005 | 906433d | 73 | 1,157 | 2,120 | **failed**, by the checker's fault |
| The features' script | 1006 | 5631c34 | 60 | 429 | 744 | clean |
| `run --layout --jobs 22`, five coordinators, with purges | 1007 | 5631c34 | 50 | 1,377 | 2,302 | **failed**, by the checker's fault |
| The features' script, in groups | 1008 | 409cb44 | 37 | 305 | 603 | clean |
| `run --layout` | 1011 | 349a492 | 47 | 1,151 | 1,840 | clean |
| `run --layout` | 901 | 349a492 | 45 | 1,008 | 1,746 | clean |
| `peak` | 1012 | 349a492 | 9 | 1,305 | 2,052 | clean |
| `overload` | 1013 | 349a492 | 0 | 70 | 199 | clean |
| The features' script | 1014 | 349a492 | 42 | 296 | 547 | **failed**, by the oracle's rounding |
| `run --jobs 22`, five coordinators, with purges | 1015 | 349a492 | 37 | 622 | 1,455 | clean |

No value was wrong.

- Seed 1003: a submit failed because a file of its lookup was deleted as it was read. 85146bb mends that. The run's
  other 51 findings were the script's: its lookup had more rows than the table, so the two changed places, and
  the snapshots rightly listed the lookup's file. The later runs have a lookup of fewer, longer rows.
- Seeds 1005 and 1007 each said that a job "went from edition N to N". So did the author's run of seed 901 at 28a1e84. In each a
  file was rewritten before the job had scanned it, so its first snapshots fitted both editions, and the checker took the
  newer. Other jobs on the same version of the table show that it was the older. 65f3d26 mends the checker, and the same
  records were then checked again, not rerun.
- Seed 1014: a `corr` of 3.8e-7 differed from DuckDB's in its ninth digit. Worked out in exact fractions it is
  3.83557839890626e-7, which Foresum gave. DuckDB gives 3.835578388e-7 or 3.835578408e-7, by the order of the files.
- In seed 1005, an emptied coordinator exited as it started on a full disk. It was restarted.
- Among the faults a purge took 11 to 72 s to return, and up to 116 s more to clean a node that had been absent.

### What was promised, and what checked it

| Promise | From | Checked by |
| --- | --- | --- |
| The five promises, one job a submit, table writes, freshness | The design, promises.md | `run`, `peak` |
| A move is stated, follows a loss, and leaves each snapshot of one version. A job fails only after ten. | tables.md | `run`, and the script for stages, joins, views and a top N |
| A shortcut changes no answer: rollups, the layout, reuse, thinning | The design | `run --layout`, and the script for thinning |
| Stages, rows, joins and views give DuckDB's answer, over Postgres too | sql.md, stages.md, views.md | The script |
| A view, made table or upload is there once it is acknowledged, and gone once dropped | views.md | The script |
| A revoked grant closes earlier jobs everywhere, a revoked token fails within 5 s, a hidden column is refused | access.md | The script |
| Each answered call has its record, and the log holds no values | audit.md | `run`, and the script for values |
| A purge leaves no job and no trace on a node that is up, and an absent node cleans itself | purging.md | Both scripts |
| Losing a gateway, a scheduler or a group costs only time | gateways.md, groups.md | `peak` |
| An overload ends with its cause | gateways.md | `overload` |
| Ranks never use the estimating sample, bounds cover the truth as often as they say, and a node bounds its intake | The design | Not here |

### What the scripts checked

Neither is kept. Both used the harness's cluster and all its kinds of fault. One ran `run` while another table was
purged again and again, so that etcd's files were scrubbed under the faults. After each purge it looked for the erased
value in the nodes' files, and inside the compressed parts of those under 100 kB. Before a run's first purge, 12 to 30 files had it.
Its eight purges left none.

The other ran 25 clients at most, with `thinned_rows = 1000` and a table that lost a file every five seconds. It looked
inside files of any size. These are its counts for seeds 1004, 1006, 1008 and 1014, with 180 faults:

| Checked | Count |
| --- | --- |
| Exact answers against DuckDB's | 472 of stages, 218 of rows, 214 of joins to a large lookup, 72 of views, 282 of a top N (261 thinned), 129 others, and 256 over Postgres |
| Moves after a first snapshot | 154, of which 69 in jobs of stages. Seven jobs failed by a file's name. The three that were asked had moved ten times. |
| Snapshots that were the same when read back | 2,563 |
| Early bounds that missed the truth | 164 of 8,500, at 95%. They are not independent. |
| Rounds of making and dropping views and tables; joins to an upload just replaced | 64; 51 |
| Purges, with no trace left on a node that was up | 18 |
| Denials after a revoked grant; after a revoked token; of a hidden column | 1,212; 1,068; 142 |

### The tests that changed in the tenth check

| Test | Finding |
| --- | --- |
| The harness's following tables | Looser as the promise is: a job may count several versions in turn. Stricter on failures. Pinned tables are checked as before. |
| A move must follow a loss (65f3d26) | Changed after a failure, and rightly, but weaker: of 25 needless moves planted in a record it caught 20, and its first form all. 349a492 also holds the edition against every other job on that version, and catches all 25. |
| A small job's fetch does not wait | Had lost that assertion in 8e5748e. edc8d5e restores it. |
| The commands' tests | Weaker: they run with the cache off, which is not the default. Only `tests/cli/test_cache.py` turns it on. |
| The differential round | The same limits, on other queries, as new kinds changed its draws. Stages have a batch of their own. Row queries now break their ties fully. |
| Counts of reduces and gathers | They follow the planner's new sizes, and state no promise. |
| Two rules of placement | Their tests went with them. |

The other replacements are as strict as before.

### Not checked in the tenth check

The last figures of `failover` are from one run at 6186cd8: snapshots stopped for 1.7 to 2.9 s, against a limit of 5.

Not run were `failover`, `straggler`, the simulation, S3, lakes, OpenID Connect, backups, power loss and several machines. Nor were
streams that are open at a revoke, or `foresum verify` under faults.

## An eleventh check

On 32 chunks of 20,000 rows, on 14 cores of a shared machine of 32, at a load average of 50 to 85. The last five
rows are a second checker's, on 10 cores, at 45 to 160. Seed 1031 shared those with `peak`, and then with the simulation.

| Command | Seed | Commit | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `run --layout` | 1021 | 5be73cc | 45 | 1,098 | 1,948 | clean |
| `run`, five coordinators | 1022 | 5be73cc | 40 | 834 | 1,806 | clean |
| `peak` | 1023 | 5be73cc | 9 | 1,837 | 3,203 | clean |
| `overload` | 1024 | 5be73cc | 0 | 53 | 153 | clean |
| The stages' script | 1025 | 5be73cc | 30 | 1,231 | 3,464 | **failed**, by the script's fault |
| The stages' script, with `lookup_mb = 1` | 1026 | 5be73cc | 16 | 610 | 1,856 | clean |
| `tests/tables/test_moving.py` | | 5be73cc | | | | **failed**, in the case of two stages |
| That case alone, six times at once | | 5be73cc | | | | passed |
| `run --layout` | 1027 | 6520a99 | 32 | 852 | 1,440 | clean |
| The stages' script, with `lookup_mb = 1` | 1028 | 6520a99 | 16 | 987 | 2,765 | clean |
| `tests/tables/test_moving.py` | | 6520a99 | | | | passed |
| `run`, five coordinators | 1031 | 6520a99 | 46 | 1,098 | 2,329 | clean |
| `peak` | 1032 | 6520a99 | 9 | 1,331 | 2,041 | clean |
| `overload` | 1033 | 6520a99 | 0 | 55 | 180 | clean |
| `failover` | | 6520a99 | 24 | | | within its 5 s |
| The simulation, 3,000 schedules | 0 to 2,999 | 6520a99 | | | | clean |

No value was wrong, and no promise was broken. But until 6520a99 a job's progress could go unshown, as below.

- At 5be73cc, in `peak`, snapshots stopped for 1.0 to 4.3 s at a fault, and for 2.9 s with none. In `overload`, 1,306 of 1,681
  jobs were refused, and the cluster recovered in 13 s.
- At 6520a99, in `peak`, they stopped for 1.7 to 3.7 s, and for 3.2 s with none. In `overload`, 1,837 of 2,272 jobs were refused,
  and the cluster recovered in 8.8 s. In `failover` they stopped for 0.59 to 2.79 s, and for 0.56 to 0.90 s with no fault.
- 20 jobs or more were running at 42 of seed 1031's 46 faults, and at 7 of seed 1032's 9.
- Seed 1025: all 479 findings were of one query, a `UNION ALL` of two tables. The script expected the chunks of both, but
  the second was small enough to be a lookup. Seed 1026 makes it a large table, and checks the same.

The script is not kept. Twelve clients ran seven queries of several stages, with CTEs, unions, scalar subqueries and `IN`.
Workers and coordinators were killed and paused, and all three coordinators were killed at once. Versions only rose, only
ready snapshots followed a ready one, and each stage listed each chunk once. All 2,797 exact answers were DuckDB's, and
8,084 snapshots were the same when read back. Of 24,534 early bounds at 95%, 319 missed. They are not independent.

### A stage withheld its newest answer

a6e9d82 was to mend the failure of `test_a_job_that_has_published_starts_again_on_the_new_version` with two stages, and
did not. That test stops a worker, and waits for a snapshot of the other's four chunks. A script repeated just that wait,
with six jobs at a time and a limit of 12 s:

| Commit | Jobs of two stages that never showed four chunks | Of one stage |
| --- | --- | --- |
| a40fa2a | 7 of 36 | 0 of 36 |
| 5be73cc | 0 of 36, then 25 of 120 | 0 of 156 |
| 6520a99 | 0 of 180 | 0 of 180 |

Each stage has a `Publisher` of its own, and a6e9d82 releases only the job's. In the one stall that was traced, a stage
published two chunks at 0.27 s, and withheld four at 0.38 s, as it was not due until 0.52 s. With nothing more to scan, it
never estimated again. The answer was late, not wrong. 6520a99 releases a stage's too.

By its code, a6e9d82 can publish nothing wrong or out of order. A withheld answer is newer than any that was published, and
passes the same guards when it is released. `tests/stages/test_withheld.py` fails without the change to `staged.py`, but has
no real stages.

### The last two fixes

By their code, neither can break a promise. Each one's new test passes at 6520a99, and fails with the source of 5be73cc.

**a690446 cannot make a mirror step back.** What it sends again is a write that changes nothing, so a try that lands late
is harmless, and its reply is never read. The revision that is used still passed through Raft's log after the last watch ended,
and every page is read at that revision. The test replaces one request with one that never returns, and allows 60 s. So it
shows that the read is sent again, but not how soon, and it loses no real leader.

**6520a99 cannot publish out of order, or an unready answer after a ready one.** Every publication, the exact one too, discards
the withheld answer. One that is released goes through `offer` again, which checks its readiness and its scanned chunks, and gets its
version only when it is sent. It keeps the `elapsed` and cost of the time when it was computed. The test is of one planner, with no
real workers.

### A listing of every tier

A third checker's runs, of 68dbc84, on 12 cores at a load average of 16 to 30. They shared those cores with each other.

| Run | Counts | Verdict |
| --- | --- | --- |
| `run --layout --seed 1041 --faults 35` | 36 faults, all under 20 jobs or more; 1,013 jobs, of which 344 read the layout; 1,801 snapshots | clean |
| A script of varied queries, three times | 293 answers, 194 of them just after damage | all DuckDB's |
| `tests/layout/test_cluster.py` | 6 cases | passed |
| Its three cases of damage, and the old one, on two cores | three times each | passed |
| Those three cases, with the source of 33f79d1 | | both of one worker **failed**, as they should; that of two passed |
| A probe that damaged blocks again and again, on two cores | 2 cases | **failed**, by the probe's fault |
| That probe on four cores, listing the blocks and going on | 59 rounds, 30 of them with two workers | 57 mended; in 2, a new layout came instead |

The probe waited for blocks of the old sizes. But after its 40 warm-up jobs the table got a new layout, with other sizes.

**By its code, 68dbc84 cannot count a chunk twice, miss one or loop.** A chunk has one block, and every try works out anew which
files are left and writes to a new file. Only the tier that has a damaged block catches its error. Each retry drops a block, which
is deleted. The abandoned file stays in the job's folder, one for each retry, and counts towards its use of the disk.

The script is not kept. It asked for medians, distinct counts and many groups of that test's table, with one worker or two, and lost,
tore or changed blocks. Of 454 listings, 369 had both tiers, 158 met damage halfway, and 36 met it in both tiers. Its last run had smaller
pieces, so that 12 listings met damage after the same tier had given rows.

**The old test of damaged blocks asked for more than is promised.** Another worker may scan a late one's files, and `table.wait()`, not a
file on disk, tells that a build is over. Neither race came up in the probe, so this rests on the documents and the author's count.
The two cases of one worker are stricter, as they change a block of each tier. But this is lost:

- With two workers, no case here shows that one job finds all the damage, or that the next reads only blocks. The new case of two
  asks until both are so, and passes with the old source. Should it ask often enough to get a new layout, it would fail as the probe did.
- The file's other three tests no longer have blocks on two workers. So they would miss a planner that sends chunks to the wrong one.
- A job that comes between a block's rebuilding and the end of `table.wait()` need no longer read it.

Not checked were listings from an old layout beside a new one, joins to lookups, the time saved, and whether the harness's tables had
two tiers. `peak`, `overload` and `failover` were not run again.

### The tests that changed in the eleventh check

| Test | Finding |
| --- | --- |
| The comparer's sort key (a40fa2a) | As strict. Both forms caught all 10,666 planted wrong answers. Of 20,000 right ones in another order, the old refused 95 and the new none. |
| The messy table's ids (9d11dbf) | As strict. Only `id` changes, and not at scale 1. From scale 4 it had repeats, so it could not break ties. |
| An upload with `lookup_mb = 0` (5be73cc) | `tests/http/test_uploads.py` passes. It met no faults. |

### Not checked in the eleventh check

No run aimed at losing etcd's leader just as a watch begins, or counted how often that happened. So a690446's gain in time was not
measured again. `failover` ran with three coordinators only, and the simulation without `--grouped`.

Not run again were the tenth's scripts: rows, joins, views, thinning, purges, grants and Postgres. Nor were
`straggler`, S3, lakes, OpenID Connect, backups, power loss and several machines. The stages' script had no
partitions, lost disks or changing files, and did not recompute early answers from their chunks.

### The layout's cluster tests, once more

087dcea runs each of those tests with one worker and with two. Another reviewer found them as strict as the first form in what the
manual promises, and all four cases of damage fail with the source of 33f79d1. With two workers they allow eight jobs for one that
reads only blocks, so a planner that misroutes chunks now and then would pass.

## Statements, cancels, purges, restores, a lone coordinator and 136 workers

[Another entry](../../measurements/component-figures.md#runs-of-the-fault-harness) has the five clean runs. There were three more, besides the short test:

| Run | Outcome |
| --- | --- |
| 136 workers, seed 3301, first | The harness crashed at a partition, whose rules were too long for an argument of `nft`. Nothing was judged. |
| The same, second | **Failed** after 18 faults: c0 stayed unfit, [by a bug of the harness](../../bugs/jobs/skewed-nodes-stayed-slow.md). Its 1,678 jobs had no wrong answer. |
| `--statements --purges --restores 1 --faults 6 --jobs 8 --seed 1`, with an earlier form of the statements' checks | Clean |

No run found a bug in the product. To see that they could, two runs on a lone coordinator had bugs put into a copy of the source:

| Bug | Caught as |
| --- | --- |
| A backup leaves out some jobs, the views and the newest audit records | `durable`, `recovers`, `statements` and `audit`, after the restore |
| `CREATE TABLE AS` stores its table though the name was written meanwhile | `statements` |
| A statement that has taken effect can be cancelled | `recovers`, in a run of 50 faults. One of 8 missed it. |
| A purge neither sweeps blobs nor rewrites the ledger's files | `purges`, after both of its purges |
| A purge only fails to rewrite the ledger's files | **Missed**, in a run with one purge. Later writes had probably overwritten the value. |

So a short run shows little, and `tests/purge` remains the check of the ledger's files. A run has only two or three purges, as each
waits for jobs on a busy pool, for absent nodes and for the search. The restored backups of seeds 2803 and 2804 were early ones, with
256 and 122 jobs. Those of 2801 and 2802 had 595 and 1,528 in all.

## The tests that changed since a6e9d82

A reviewer who wrote none of the changes read them at 146802e. No fault run was repeated for this.

| Change | Verdict |
| --- | --- |
| `faults/check.py`: a cancelled job need not end exact | As strict without `--statements`, as only a job that the harness tried to cancel is excused. **With it, a hang can be missed.** The canceller picks an open job every 2 s or so, and a hung one stays open. So it is likely to be cancelled, and to pass, unless it hung in about the last minute of faults. Its snapshots are still checked. Look for hangs without that option. |
| The rest of `check.py`, `auditing.py`, `cluster.py` and `changes.py` | Stricter. A node that exits fails the run, and a job may fail only after 1,000 lost files, not 10. |
| `__main__.py`, `load.py`, `record.py` and `schedule.py` | As strict. The new clients are options, and the limits are the same. With 3 or 5 coordinators and 5 workers, 200 seeds dealt the same first 100 rounds as before. |
| `sandbox.py`: one rule for all routes | It drops what it should, and one way only, in a trial. Between two victims of one `lose packets`, the chance of loss applied twice by accident, and now applies once. |
| `inject.py`: libfaketime's workaround is off | The skew is the same. But a skewed node is no longer slow as well, and that accident helped to expose seed 9's bug above. Only `slow` slows a node now. |
| `simulation/` | As strict. It follows the source, and every planted bug is still caught. |
| `tests/durability/test_admission.py` | Its bounds are tighter. The test of long jobs has more of them, and so fewer short ones. Its old form passes too. |
| `tests/durability/test_jobs.py`, `tests/faults/test_check.py` and `tests/ledger/rig.py` | They only gain cases. |
| `tests/faults/test_damage.py`: a job fails once a bad copy is noticed | Rightly replaced, as the old test required the bug. It no longer saw a snapshot name the changed file. **Restored**, by a job that does not need that file. |
| `tests/http/test_arrivals.py` (f910796) | **Was weaker**: it passed with `expect_handler` taken off the routes, which could date a held-up upload too late. **Restored**, and it now fails without that. |
| A restored copy (a87008d) | As strict on the holders, and on any other reason for staleness. It no longer catches a slow first check after the pause on an unwatched disk, which has 120 s instead of about 2. No bound on that is free of races. |
| `tests/stages/test_effects.py` (64f1a37) and `tests/tables/test_writes.py` (4db8761) | As strict, but for two writes within 100 ms, or a coordinator that hears late. `tests/tables/test_turns.py` forces the latter. |
| Disks that go in one step (d203d73, ca6229a) | The same assertions. No worker now sees the folder missing for an instant, which they met only by chance. |
| Ctrl-C (d203d73), the page's Run (cb730cb), a last line (54f61fa) and a refresh that takes effect once | As strict, or stricter. |

## A plant that could stay quiet

`test_a_planted_stale_read_is_caught` failed once, at a load of about 100. The plant kept a coordinator's last reply for two
seconds, so it showed only if that coordinator was asked about a job both before and after a new version. In that run of 75 jobs
the checker found no such pair. The plant now gives the version before for two seconds after it is first asked. The load, the
faults, the seed, the checker and the assertion are the same.

A reviewer who did not write the change checked that record with separate code: none of its 446 replies about a newest version was
older than one that a client already had, so the checker missed nothing. The test asks as much of the checker as before, and passed
8 of 8 runs, with 57 to 119 findings in the six that were counted. But the bug is easier to meet, so the test no longer shows that
the load asks one coordinator both just before and just after a new version, as it must to expose a short-lived cache.

That reviewer also counted the other plants' findings. `departed_rows` rested on two, from one job, as most wrong totals equalled
an earlier edition's. Its rows are now read twice, which gave 14 findings in 7 jobs. `blind` rests on four, and is unchanged.
