# The run on many machines

## The problem

The target is 20,000 chunks on 1,000 machines, where no one machine holds the table, so no one
DuckDB can give the right answers. Machine time is scarce: there was enough for one run at full size,
of about half an hour. [baseline.md](baseline.md#many-machines) has the figures.

## Right answers

| Option | Cost on 1,000 machines | |
| --- | --- | --- |
| Every query over every chunk | About 620 queries × 30 chunks × 25 ms: 8 minutes, estimated | Too dear. |
| Send each machine's cubes to one place | About a billion rows for the publishers' cube | Too large. |
| Cubes on each machine, and each query's sums sent | Under 5 minutes, with writing the chunks | Chosen. |

Top-k lists are cut on each machine, and an answer is kept only if the cut rows provably cannot
change it. That decided 621 of the 622 answers at every size.

## On one machine first

A thousand worker processes on 32 cores overloaded the host, and said little about times. Smaller
pools on 20,000 tiny chunks showed that each planner's first job waited 0.35 s for a 65 MB synopsis,
against 0.03 s for the whole of the next. Planners now load a table when it changes. Three other
decisions came from here: `mid-size-state.md`, `sweep-convoy.md` and `client-failover.md`.

## 16 machines

Nothing broke.

## 100 machines

- **The wide job took 71 s, against 20 on 16.** Reducers reported held runs missing, which were
  scanned again. With retries and logging it took 40 s, and the only failures were links handed out
  just as they closed for idleness. That race is fixed. The first run's failures came at about the
  fetch's 15 s timeout, so a busy holder now has as long as it answers pings; that cause is a guess.
- **600 at once filled each front process** for ten seconds. Its profile is flat: HTTP, TLS, fsyncs and
  etcd, none over 9%. So in a crowd a job now skips estimates that a deeper read will replace. A
  planner spent 15% of its time looking for cover for late reads, and now looks less often. Neither
  change was timed alone.

## 1,000 machines

In the order that they were met. Each restart cost a twentieth of the time that was left.

1. **The first sample build was thrown away as it ended.** Another coordinator began again, and
   succeeded. The other two showed a burst of CPU at that moment, which fits a 65 MB synopsis being
   copied while the claim stood still for over 5 s. Nothing was logged, so this is inferred. A claim's
   patience now grows with the table, and a build that is given up says why. I also guessed at failed
   transfers, and gave those retries; there was no evidence for it.
2. **Top publishers was ready in 0.3 s and exact in 95 s**, and then 600 jobs at once brought the
   cluster down: 71 were ready after 90 s, and the coordinators had no quorum. Their tunnels were at
   70 to 85% of a core. Earlier I had let a worker send 50,000 rows, pricing the planner's CPU
   and forgetting its network: 400 MB a round, on the links that carry heartbeats. A late worker's
   chunks are duplicated one run each, which sends more still. The cap is now 2 million rows for the pool.
3. **It collapsed again with that cap**, as soon as the jobs were adopted. Five planners hearing 1,000
   busy workers four times a second is 20,000 messages a second to one machine, and an idle 6,000 had
   taken 35 to 40% of the tunnel. Reports now slow down as the pool grows, to one a second, and the run
   went on with three planners a coordinator. The two changes were made together.
4. **Two planners spun at 100% for the rest of the run.** They had started with hundreds of jobs and no
   workers. A profile showed 55 to 70% in dealing stranded chunks, and TLS handshakes still under way
   seven minutes later. Their jobs stalled. The rest between such deals was capped at 0.15 s however
   many jobs there were, and is now up to 10 s. There was no time to try that at size.
5. **Reducers could not hold a thousand connections.** With the cap of item 2, 20,000 groups are reduced
   on workers again, and those took 47 to 126 s. The network here sets up a tunnel for each new pair.

My own mistakes: I ran two jobs as "cold" without seeing that the samples had just been stored, and
dropped their figures. I fetched logs on the client's machine while the crowd began. And the right
answers were not saved, so that crowd's 515 exact answers could not be checked afterwards.

## 44 machines, with what was left

Faults and the cold job ran here, as the large run had no time for them. Under faults the slow jobs still had
their first snapshot within 0.7 s, so the client's race does its work. I first killed two fast workers,
so that some chunks would lose both copies, and p95 to ready rose fivefold. With a standard and a slow
one it did not move. Deep packs have two holders, both likely to be fast, and a job that loses a pack
never asks for it again; I take that to be the cause, but did not confirm it.

## 44 machines again, at 2268430

The cause was confirmed on one machine and fixed ([lost-packs.md](../design/synopses/lost-packs.md)). With the same two fast
workers killed, p95 to ready in seconds:

| | Broad | Concentrated | Sparse |
| --- | --- | --- | --- |
| Before: no faults, then faults | 1.29, 6.42 | 0.95, 2.65 | 1.61, 1.78 |
| Now | 0.71, 0.94 | 0.61, 0.72 | 1.42, 2.10 |

Each is one run, on different machines, so only the ratios compare. Right answers were computed
beforehand on another machine, from the same seed, which made the run fit in eight minutes. Five chunks
lost both copies. The earlier run saw 31 of 63 jobs say that they were waiting; this one did not record
their messages.

## 96 machines, with rollups

The figures are in the manual. 0.1.0 had a p95 to ready of 120 s on such a pool.

- **The first run, on seed 32, had a p95 of 15.9 s,** and 45 s for distinct counts. Their logs showed 7
  to 33 s between "every chunk is counted" and the answer, against 2 to 3.5 s alone. A job's folds were
  ranked by the size of its whole pass, so they waited behind newer jobs' scans. They are now sized by
  themselves. The next run had 6.4 s, but on seed 34, as the rollups had by then seen seed 32, and with
  the changes of `busy-pool.md`. So the gain of this change by itself is not measured.
- **Of 150 jobs, 68 came wholly from rollups** (0.24 s, geometric mean), 22 scanned only their windows'
  edges (0.26 s), 10 were pruned to nothing and 50 needed scans (about 2 s). Most of the slowest filter
  on two ids, or on an id and a float. Such a rollup has nearly as many rows as the table.
- **The roofline is the scan.** The pool has 38 cores' worth, and a sweep of 2,000 chunks takes 4.3 s.
  A p95 of 3 s needs those jobs to scan under half of that, or an index on ids. Up to 5 s also go on
  reading samples that cannot make them ready. Starting their sweeps at once was not tried.
- **At two jobs a second the pool is over capacity.** Some jobs had 1,998 chunks for up to a minute, as
  a busy pool duplicates little and the slowest machines have the longest queues.
- **Not explained:** one quantile job spent 20 s in its reduce, which takes 1 s alone.

## What became of the problems

| Problem | Now |
| --- | --- |
| Overload costs the quorum, and does not pass; submits are slow in a crowd | See [crowd.md](../design/jobs/crowd.md). Not run at size. |
| Mid-size state is too much to send and too scattered to fetch | See [mid-size-state.md](../design/sql/mid-size-state.md). Not run at size. |
| Reports grow with planners × workers | Unchanged. Try one link from a worker to each coordinator, or a relay for every 32 workers. |

## 100 machines, with the layout, groups and flow control

The figures are in the manual. This is how they were reached, on the same 2,000 chunks. Each run is single.

| Commit | p95 to ready, a job every 2 s | What it showed |
| --- | --- | --- |
| 551db0f | not reached | Merging rollups ran out of memory. A fixed reserve of 20 GB left 83% of the chunks with no block. Fourteen compilers ran at once on each core. |
| 921523b | 20.9 s (70 jobs) | Worse than the release's 9.1. Grants of one chunk sat for 10 to 29 s. A rebuild ran throughout. |
| fccaa92 | 9.7 s (the first 50 again) | The same, with every slice traced. |
| 37ed73f | 4.5 s (those 50 again) | With transfers giving way, and runs merged on their own worker before a shuffle. |

The last two rows replay jobs that the table had by then learned from, so they compare only with each other,
and their two changes were not timed apart.

**Short work was starved from outside the queue.** I first blamed the builds' share of each worker, and then the
limit on executors. The trace showed a fast worker on which nothing ended for 20 s, and a chore of 10 ms that
took 1.1 s. Executors ran at niceness 10, to protect heartbeats, and the worker's own process was serving a
shuffle of billions of rows over TLS. They now run at 3, and a large job's fetches wait for light slices. On one
machine of 32 cores a worker and its executor never share a core, so no local run had shown it.

**Right answers.** DuckDB's partial results for a distinct count over the whole table filled the disks of ten
machines, and would have cost more than the runs. So queries on users are checked only where an id filters
them, and in the steady load.

**Machines were lost,** seven in ninety minutes. The first two went while fast workers were at 94 to 97% of their
memory, so workers now leave 18% free. But five more went after that, one of them with no job running, so the cause is
not known.

**Not landed.** Early answers from the layout's priority bands were written but never calibrated, and on 22 jobs
their cost rule did not once choose them (`experiments/patches/band_estimates.patch`, against 81c4042).
Jobs whose exact read is small still read samples at three depths first, which is the next thing to remove.

## The figures that the manual had before the layout

### 96 workers

These are one-core AMD EPYC machines in the four standard classes, throttled, with three coordinators
of four cores, over TLS. The reference table had 2,000 chunks and 130 GB, in two copies on the workers'
own disks. Rollups had followed 550 jobs of other seeds, and reuse was off. Each load ran once. The
figures are p95 seconds to ready, and those in bold miss their aim.

| Kind | A job every 2 s, 150 jobs | Two jobs a second, 600 jobs |
| --- | --- | --- |
| plain | 0.9 | 3.1 |
| entity | 8.6 | 41 |
| many-groups | 2.2 | 11 |
| extreme | 8.0 | 36 |
| distinct | 3.0 | 127 |
| wide | none | 196 |
| all | **6.4** | **44** |
| Aim | 3 over all, and 14 for each kind | 14 over all |
| Median over all | 0.31 | 0.75 |
| Exact within 200 s | 150 | 578 |
| Bounds that held at ready | 356 of 360 | 3,152 of 3,204 |

One scan of the whole table takes this pool over 4 s, and more than one job in twenty needs most of
one. At the higher rate such scans arrive faster than the pool can do them.

No worker was lost. Of the first load and the first 100 jobs of the second, 221 exact answers could be
checked against DuckDB's sums from each worker, and all matched. Top campaigns by distinct users, alone,
was ready in 0.5 s and exact in 76 s, and DuckDB confirmed the three rows that were checked. Adding the
table took 65 s, and its first synopses were stored after 227 s.

### 1,000 workers

These were last measured on 0.1.0, which had no rollups. They ran
[the scale scripts](../../benchmarks/README.md#many-machines) once, over TLS, on 996 one-core AMD EPYC workers
and three coordinators of eight cores. The table had 20,000 chunks and 1.3 TB, in two copies on the
workers' own disks.

| Load | Result |
| --- | --- |
| 100 jobs at 0.5 a second | p95 to ready was 1.4 s for broad queries and 0.7 s for concentrated ones. The 92 exact answers matched DuckDB's, and 8 jobs never became exact. |
| 600 jobs at once | Broad p95 to ready was 26 s, and 515 were exact when the run was stopped at 137 s. The coordinators' network and front processes were the limit. |
| 80 broad jobs, stopped when ready | 0.75 CPU seconds each, against 497 for DuckDB's scan. |

The fixes for what failed there have not run at that size. Every planner hears every worker, so control
traffic grows with the machines and not with the data. The [journal](baseline.md#many-machines)
has the full record.

## 100 and 560 machines, unattended

The figures are in the manual. `machine.py` was rehearsed on 6 workers at 2cc9d4a, and then ran on 100 at 9af6eb8
and on 560 at 85146bb, with no debugging in either. Faults were injected from outside it. Machine time paid for 560
machines for 40 minutes, so there was no run on 300 or on 1,000. Reduces were changed twice more afterwards (153603d, ec73569).

| Seconds to ready, p95 | A job every 2 s | Two a second | 600 at once | 600 plain |
| --- | --- | --- | --- | --- |
| 98 machines, f8fc9ce, other seeds | 5.4 | 10.1 | 50 | 6.3 |
| 100 machines, 9af6eb8 | 3.4 | 5.2 | 41 | 7.7 |
| 560 machines, 85146bb | 3.4 | 15.8 | 59 | not run |

The seeds differ between the first two rows, and many changes lie between them, so no change's gain is shown by itself.
The slow jobs of the second row were studied before the third, which played the same seeds.

- **A quantile by two keys** spent 47 s reading deep samples on 100 machines, and was not ready in 60. Its bins now
  count against the cap on such reads. On 560 it took 20 s, of which 13 were its shuffle.
- **Two jobs a second is three times slower on 560 than on 100,** with the same data on each machine. Every job over 6 s
  that I looked at arrived between 50 and 85 s, while one distinct count by hour shuffled 1.2 billion rows, and a group was
  lost. Jobs that needed only rollups waited up to 20 s then. Three ended at 21.0 s, so I looked for a timer, and found none.
  A shuffle that is urgent does not give way to other urgent work, which is my guess. It was not traced.
- **One job's scan grew 2.8 times for 5.6 times the machines,** on the best of four runs each. It lasted 1.3 s on 100 and 2.6 s on 560,
  so fixed costs weigh heavily. A longer scan was not tried.
- **Faults.** Of 28 killed workers, some pairs held both copies of a chunk. A job that can be ready only when exact then waits
  for their return. Copies that are paired within small sets of machines would make that rarer.
- **In a burst** each coordinator peaked at 7.4 of its 8 cores. 600 plain jobs cost them about 150 ms each on 100 machines, against 33 to 43 on one.
- **Lost by my mistake:** the records of each job in the last loads on 100 machines. Only the printed tables are left.
  The logs of 16 of the 560 workers were not collected, so a death there would show only in the pool's count, which had none.

## The figures that the manual had at f8fc9ce

### 100 machines

Each had one core and 4 GB. The reference table had 2,000 chunks and 130 GB. Adding it took 22 s, and all its
synopses were stored 382 s later, with 200 warm-up jobs submitted meanwhile, most of them cancelled after 8 s. Two machines were lost during the
build, so the loads ran on 98.

| | A job every 2 s | Two a second | 600 at once | 600 plain jobs at once |
| --- | --- | --- | --- | --- |
| Jobs | 100 | 240 | 600 | 600 |
| p50 | 0.46 | 0.45 | **6.7** | 3.7 |
| p95 | **5.4** | **10.1** | **50** | **6.3** |
| Aim for p95 | 1.5 | 3 | 29 | 3 |
| p95 of plain jobs | 1.0 | 1.6 | 21 | 6.3 |
| of entity jobs | 1.4 | 7.0 | 44 | |
| of many-groups jobs | 17 | 11 | 63 | |
| of extreme jobs | 3.0 | 47 | 71 | |
| of distinct jobs | 4.8 | 28 | 66 | |
| of wide jobs | 31 | none | 53 | |
| of jobs that read only rollups | 1.6 | 1.7 | **7.6** | 4.9 |
| p95 to submit | 0.10 | 0.10 | 4.4 | **4.4** |
| Jobs that read only rollups, the layout at most, and some files | 39, 20, 35 | 103, 59, 60 | 215, 174, 157 | 374, 88, 138 |
| Exact before they were cancelled, at 70, 80, 90 and 40 s | 97 | 239 | 552 | 600 |
| Exact answers held against DuckDB's | 97 | 232 | 540 | 237 |
| Bounds that held at ready | 1,046 of 1,071 | 736 of 763 | 2,064 of 2,110 | 2,300 of 2,382 |

Every job became ready, and every answer that was checked matched. The remaining jobs were pruned whole. The
slowest have millions of groups or distinct values, whose shuffle takes far longer than their scan.

### 1,000 workers

Fifty machines of five cores and 20 GB each ran 20 workers. The table had 20,000 chunks of 100,000 rows, a
fifteenth of the reference size. So this shows how control and traffic grow, and not how long full-size scans take.
Adding the table took 34 s, and all its synopses were stored 293 s later.

| Load | p50 | p95 | Notes |
| --- | --- | --- | --- |
| A job every 2 s during the build, 60 jobs | 1.9 | 11.4 | All became exact. At least once, the pool's status showed no fit coordinator. |
| The same after it, 50 jobs | 0.52 | 10.1 | All became exact, and the 46 that were checked matched. |
| The 21 of those that read only rollups | 0.42 | **1.2** | The aim is 1. |
| 20 jobs a second for a minute | 3.4 | | 309 of 1,200 were refused. Those that read only rollups had a p95 of 4.2. |
| A job every 2 s, from 35 s after that flood, 25 jobs | 0.60 | 7.1 | The flood's last scans were still running. |

No worker died, the coordinators logged none as silent, and all three coordinators stayed fit through the flood. At most 40 MB a
second went into any one of them.
