# The path of a lone job, and the limits of a crowd

**Problem.** A job that rollups answer cost its coordinators 56 ms of CPU on 20,000 chunks, and 30 were wanted. On 100 machines, even jobs that
pruned every chunk took 1.3 s in a crowd of 600, while the coordinators seemed half idle.

## Where a lone job's time goes

This is one traced job that a rollup answered, on 32 chunks, with three coordinators and TLS.

| Step | ms | The least that it could be |
| --- | --- | --- |
| Client, gateway, front process, planner | 3.4 | One request |
| Compile and prune, in an executor | 8.9 | Three statements of DuckDB, of 1 to 2 ms each |
| Place and send the read | 2.5 | |
| Read the rollup | 8.0 | 2 for its rows. The record is committed meanwhile. |
| Report, and finish in an executor | 5.3 | 1.1 for any statement over an Arrow table |
| Commit the snapshot | 7.8 | 1.8 for a bare commit |
| Reply | 1.5 | |

Every process's profile is flat. So a gain comes only from leaving out a step, and half of ClickHouse's 17 ms is less than the statements and the commit alone.

## One call to the ledger fewer

A lone submit caught up with the ledger beside its compile, which is a third call to etcd. Now the record's commit
expects the revisions that the submit saw: its tables, its token, its id and the fence. Reuse and the limits on jobs also go by the other jobs, so every
submit writes one empty key, and a lone one expects that too. A refused commit catches up, and the job is compiled again only if a premise has changed.
Taking turns on one cluster, 200 jobs of each way cost 49.2 and 46.0 ms, and took the same time. I had expected twice that gain.

| Tried or weighed | Why not |
| --- | --- |
| Always leave it to the commit | A table that changed during the compile had it done again, which two existing tests showed. So a table must have been still for a second, and the submit must take under 50 ms. |
| No key for the other jobs | A mirror that lagged by one compile would miss a job to share with. |
| One commit for the record and the first snapshot | The submit's reply would have to carry rows that the client may use after a revoke or a deletion. It might save 10 ms more. It was not built. |

**It was taken back,** and is kept as `experiments/patches/submit_without_catching_up.patch`. It saved no time, the simulation never took its path, and the tests of durability
passed only with it switched off. It also let a coordinator that had just been cut off send the record of a job that it then refused.

## Times and ids without DuckDB

A new window of time took a statement in each of four passes. `sql/pruning/cutoffs.py` reads the plain spellings itself. Each figure is milliseconds a job, over 200
drill-downs on 20,000 chunks, in one process on a busy machine. Pruned chunks, reads and demands were identical.

| Step | Before | After |
| --- | --- | --- |
| Trying conditions on the summaries | 2.5 | 1.8 |
| Inference | 1.2 | 0.9 |
| Finding buckets, and the rest of a rollup's bid | 2.4 | 0.9 |

A prepared statement did not make DuckDB parse sooner, and page faults were 2% of an executor's time.

## What it came to

These are milliseconds of CPU a lone job, less the idle cluster's, with three coordinators, TLS and four workers. Each row is one run of the same 120 drill-downs, at a load
of 55 to 61. A second run after the changes, of 150 other jobs, gave 65 and 72 on 20,000 chunks, and 46 and 52 on 200.

| Chunks | Jobs from | Gateway | Front | etcd | Planner | Executors | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000, before | Rollups | 4 | 12 | 12 | 10 | 27 | 65 |
| | Shards | 4 | 15 | 17 | 12 | 32 | 80 |
| 20,000, after | Rollups | 4 | 10 | 11 | 10 | 21 | 56 |
| | Shards | 4 | 11 | 11 | 13 | 28 | 67 |
| 200, after | Rollups | 3 | 12 | 11 | 8 | 16 | 50 |
| | Shards | 3 | 9 | 8 | 10 | 19 | 49 |

**The aim of 30 is missed, and that of 60 is met only on 200 chunks.** A job that prunes every chunk of 200 still costs 40. I had expected a quiet machine to halve these
figures, but it did not lower them. There, `benchmarks/latency/job_cost.py` on 20,000 chunks gave 56, 74 and 65 ms for rollups before, and 56, 79 and 70 after. The executors' part fell by
1 to 5 ms, and the last two runs include 12 ms more in the gateways, probably one loading of the table. That table was being rebuilt, so its submits may have caught up as before.
Its 600 plain jobs at once had a p95 of 2.6, 3.0 and 3.1 s before, and 2.6, 2.8 and 2.9 after.

A later run of `benchmarks/latency/job_cost.py`, on 200 small chunks and eight workers at a load of about 45, gave 68 ms for rollups, 88 with a window's edge, and 113 for the others. A job
of a crowd cost 58. The idle coordinators took 0.44 of a core together, of which etcd took 0.25, and that makes the small figures noisy. Profiles of 300 jobs
on 10,000 chunks were flat again. The dearest parts were the compile and prune, at half of the executors' time, and writes to sockets, at a tenth of a planner's.

## The limits of a crowd

On 100 machines the coordinators were not the main limit. The 600 plain jobs cost 11 s of the whole pool, and reads of rollups waited 1.6 s at their holders.
But a submit took 1.1 s at the median, for these reasons:

- Each gateway had 100 handshakes of 4.3 ms, and accepted 64 callers in a turn, so no submit of the crowd returned within 0.3 s. It now accepts four, and more after a
  long turn. In four pairs of crowds of 240 pruned jobs, the median submit fell from 0.64 s to 0.58, but they were ready no sooner. That version
  accepted one more for each 25 ms of the turn, which is now 10. Eight cores also get three gateways where they got two, which was not measured.
- A front process spends about 6 ms on each of its 200 jobs, counting its share of hearing all 600. It is the busiest process, at 0.8 of a core, and is the serial limit that is left.
- The load generator spends 11 ms on a job, over half of it in the handshake. So 600 jobs are 0.8 s of eight cores before the cluster does anything.

Each new user also fetched the table's paths, with one more catching up, and a process kept only 16 users' copies. Users of one process now share them if
the reply withholds nothing. That helps a service or a load generator. An analyst with a process of her own still fetches them once for each version.

## A window's edges

Jobs that rollups mostly answer had cost 1.3 times as much as in 0.3.0 on the ad log. After other work on the shards' loop, `benchmarks/latency/misses.py` gave 1.07 for
71 such jobs, and 1.05 for the 13 with an edge, in one run. The parcels were not run again. Two other ways were measured on four unthrottled workers:

| Way | Result |
| --- | --- |
| Read edges from their files | 2.3 times the cost, over 32 jobs. |
| Leave out the rollup when the shards are called anyway | About equal for small rollups, and half the cost for those of 400,000 rows. |

A rollup's row costs 10 to 100 ns once it is decoded, and a cold read took 4.5 times as long as a warm one. On 100 machines the largest reads of rollups cost 5 to 9 s of a
core, where like jobs cost 5 to 20 from shards. So a read of a million rows or more is now weighed against the shards. That changed no path on 32 chunks.

## Pings

Each front pinged every worker each second. It now does so only for workers that owe it a reply, and the others share 64 pings a second. In a pool of 1,000,
a front that asks nothing of a paused worker takes up to 16 s longer to drop it. Planners and relays have their own beats. The first version saved nothing,
as a poll of each worker's stock is always open, and its test's stub hid that. A count of an idle cluster's messages showed it.

## The ways in

These are medians from a machine with a load of 80. The large answer has two million rows.

| | Python | HTTP, with JSON rows | Postgres | The command, with CSV |
| --- | --- | --- | --- | --- |
| Small, ms | 57 | 54 | 66, or 72 with a parameter | 1,240 |
| Large, s | 1.3 | 3.3 | 2.9 to 3.5 | 2.6 |

The command's time is its imports. Loading them with the collector off took its CPU from 720 ms to 580. NumPy, Arrow and urllib3 are most of the rest. Postgres
pays 11 ms to translate its SQL. It and JSON take 1.4 s of a gateway to spell the large answer, and that was left alone.

## A crowd's first two seconds, on 130 machines

Of 600 jobs at once, half had reached a coordinator after 0.4 to 0.55 s, and half were compiled after 1.0 to 1.3 s. The coordinators' machines were up to 84% busy, and no front over 65%.
So the limit is their CPU in all, and lanes would not move it. In one profiled crowd the executors had 2,150 samples, and choosing the route 1,180 of those.

| Found | Its size | Done |
| --- | --- | --- |
| A planner searched all chunks for unproved ones, for each job | 1 to 1.5 ms on 10,000 chunks | Now under 0.1 |
| Each job added up the packs of every rollup | 60 of the executors' samples | Kept with the synopsis |
| Arrow's `nbytes`, for each run | 46 of the planners' 3,080 | The buffers' sizes are read instead |
| The load generator fetched the table's paths after each job, only to count them | Not timed | It counts by the manifest. **That changes the instrument,** and no user gains. |
| Handshakes | Half of the client's 8 ms a job, and a quarter of the gateways' samples | Left. These machines' OpenSSL is set to prefer P-384: 3.4 and 2.8 ms at the two ends, against 0.8 and 0.3 with X25519. That is the host's choice. |
| [The cache of plans](plans-by-their-parts.md) is spread over 24 executors | In a replay, 89 and 78% of two crowds missed it. An executor that has seen 600 jobs takes 8 ms a job, and one that has seen 30 takes 15. | Left |
| The collector, in executors | Under 1% | Left |

To send each text to a planner by the hash of its select list made that 72 and 58% in the replay, and saved 2.4 to 3.6 ms a job. But one planner then got 187 jobs and another 105, and lone jobs
would no longer share one executor's caches. It was not built. **The lone job is as it was,** and none of these gains was timed in a crowd by itself.
