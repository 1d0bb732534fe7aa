# A crowd that costs only time

**Problem.** With 600 jobs at once on 32 cores, one run of three of 0.3.0 ended 25 jobs in "cannot reach a quorum".

**What was reproduced.** That very failure was not: three runs of 0.3.0 on 32 chunks all passed, and it was not run again on a
larger table. But with the cluster and its clients held to four shared cores, 600 plain jobs failed at once. The coordinators had answered
757 submits for under 700 jobs, and then refused some as an overload. So the causes below are real, but nothing shows which of
them ended those 25 jobs.

## Loops in which lateness made load

| Loop | How it showed | Change |
| --- | --- | --- |
| A late submit was sent to another coordinator after 3.5 s, with a new handshake and a second compile. | 683 and 825 submits for 600 jobs on eight shared cores. | A gateway with 32 waiting calls says so in each reply. A process that has heard that allows 8.75 s. |
| Each waiting client asked again every second. | Requests grew with the wait. | In a crowd it asks every 3 s, by `Prefer: wait`. |
| A 202 needed a word from the ledger within 0.5 s, or became a 503. | Read in the code. That 503 has the text of the failure. | In a crowd, any word in the last 4 s will do. |
| One stale change sent each of up to 120 others to etcd alone, and a slow ledger got a new commit every 40 ms. Each needed a connection. | Read in the code. A repeated submit is such a change. | A refused commit is halved, and the next gathers while one is under way. |
| Starved coordinators answered each other's pings late, and took each other's jobs. | 44 changes of owner, below. | Each beat has its loop's lag, and verdicts wait 40 times that. |
| An overloaded coordinator let in one probe a second, whatever its pace. | Three a second, into a cluster that did 1.7. | A probe also waits for four jobs to be served. |
| The read that lost a race had its executor killed, and with it the caches. Later reads were then late, and were raced. | 115 executors were started in one crowd on eight workers. | One such read at a time may end by itself. A recall no longer restarts a shared slice. |

With the first four, 600 plain jobs on three shared cores, with no gateway processes, took 29 s. None failed, and none was sent twice.

`python -m faults overload` offers ten times the capacity for a minute. Each column is one run, on a machine with a load of 30 to 60.

| | All on one shared core: the first four | And the next two | Each coordinator on one core, with no gateway |
| --- | --- | --- | --- |
| Jobs offered | 1,007 | 950 | 3,977 |
| Ready within 29 s | 25 | 107 | 614 |
| Ended in `Unavailable` | 78 | 1 | 3 |
| Changes of owner; quorum losses | 44; 0 | 0; 0 | 0; 0 |
| Seconds to recover | over 30 | **over 30** | 3.9 |

The wait is counted in beats, which stretch with the lag. So its cap has since been halved to 30 beats, and a coordinator whose port
refuses connections gets none. The middle run still fails its test. It let in 319 jobs, which were 200 s of that one core's work.
One run with the halved cap passed, and recovered in 22.5 s, though 91 of its 995 users met `Unavailable`. So that case is marginal.

## On one machine, niceness did nothing

Linux shares the CPU between sessions first, and each local node leads one. So a whole coordinator had the weight of one of 32 busy
workers, and so had all the clients together. Workers of a large local pool now raise their sessions' niceness. To raise the
coordinators' priority instead would need a privilege. In small pools it only starved the workers of a busy machine, so they are left alone.

Three runs each on a quiet machine, with 32 chunks. The second row has this change, the first four above, and etcd's settings.

| 600 at once | Plain: p95 to ready | Submits sent | All kinds: p95 to submit | p95 to ready | All exact |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 2.8, 3.2, 3.2 | 650, 694, 627 | 6.1, 6.9, 6.6 | 7.7, 7.9, 8.2 | 11.6, 11.0, 11.4 |
| After | 2.6, 3.1, 3.6 | 600, 628, 643 | 4.8, 5.0, 5.2 | 6.0, 6.3, 6.5 | 11.2, 12.3, 13.0 |

I had expected plain jobs to gain. They did not, as the crowd is 115 s of CPU on 32 cores, and two thirds of that is the workers'.
The submits that were still repeated were left in the first moments, before any coordinator knew of the crowd. So a process now also
counts 32 of its own submits at once as a crowd.

**Not built.** A gateway could send `100 Continue` as a heartbeat, for no request at all, but proxies may drop those.

**Tests.** `tests/client/test_crowds.py`, `tests/ledger/test_batcher.py`, and `test_slow_ledger.py`, `test_verdicts.py` and
`test_admission.py` in `tests/durability`.

## Against ClickHouse

On 112 chunks and a quiet machine, ClickHouse ran 600 drill-downs from its own sorted table in 25.2 s, 16 at a time, in one run. Foresum had
them all exact in 13.5, 14.1 and 14.6 s, and with four planners a coordinator in 13.2, 14.5 and 11.1 s. The aim was 6.3 s. That leaves
335 ms of CPU a job, and the workers alone took 390 to 780, with any building that the traffic set off. More planners are no cure.

With the last loop above ended, and with cheaper shards too, twelve rounds over six starts of the cluster took 7.9 to 10.5 s, and the median
was 8.6. No job failed, no submit was repeated, and no coordinator logged a warning. The 60 answers that were checked were right. Plain jobs had
a p95 to ready of 2.3, 2.6 and 2.5 s, where 2 were wanted. Ten more rounds on four shared cores, with a smaller table, had no failure either.

## A window's edge, on 100 machines

In a burst of 600, jobs that were rollups and up to four scanned chunks were ready at a median of 19 s, against 3.6 s for rollups alone.
Their scans already ranked as closing work, and I had taken that for enough. But a scan also waited for any slice that three users
shared, and the whole crowd then joined its own slice. On made-up time, behind 60 scans on a cheap worker, an edge took 17 s. It now
does neither, and takes under 0.5 s there. `tests/worker/test_shared_reads.py` has that case.

Submits took up to 3.7 s in that run, but a job was recorded about 0.13 s after its coordinator had pinned it, and the coordinators used
under half of their cores. A twentieth of the clients' threads started 3 s late, so at least part of the delay was the load generator's.
Its threads now wake before the clock starts.
