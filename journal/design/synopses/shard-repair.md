# Placing shards, and keeping them while workers come and go

## The problem

A shard has a part of every chunk. So a job that finds one shard with no holder scans all its files, and to deal that shard again
reads the whole table. New workers also got none of a `workers:` table's files, and doubling a pool had given 1.42 to 1.74.

## Placement

| Rule | Verdict |
| --- | --- |
| Rendezvous hashing, as for files | It needs no history. But a worker has only two to five shards in a large pool, and the fullest got twice its share in [an earlier trial](../sql/groups.md#affinity). A read waits for the fullest. |
| **Quotas by speed, keeping what is there** | Every worker is within 1.5 copies of its quota. Replacing a worker moves at most one copy more than it held, and doubling the pool moves under 60% of them. |

## Repair

A round copies segments and then commits the new holders, so a job never looks for a shard where it has yet to be. To commit first
would have been simpler, but a draining worker's shards would then have had one copy for a while. Old copies stay while a running job's
synopsis names their holders. Nothing is evened out while any shard is short.

In a wave of 30%, both holders of about 9% of the shards drain at once. Planners gave a draining worker no work, so every job would have
scanned its files until the commit. A draining worker now reads what no other can.

## Files

Originals cannot move, so a new worker can only be given extra replicas. To give it as many files as an old worker has would add
a whole copy or two of the table. It gets only enough to do its part of a scan, which adds half of one. It keeps each replica while it
would be under that share without it, so no record is needed of why a replica was made.

A rotten replica is reported and not deleted, since it may be the last copy. It goes once enough sound copies exist, or is replaced
in its place if no other worker can take one.

## Measured

These are single runs of `benchmarks/load/churn.py --own-disks`, on real processes. Every exact answer was checked against DuckDB's. None
was wrong, no job failed, and at the end no file or shard was short.

| Two jobs a second, on slow workers | Jobs | p95 to ready: calm, and meanwhile |
| --- | --- | --- |
| 40 replaced in 330 s, half with no notice; 40 million rows | 661 | 1.05 and 1.24 s |
| 40 replaced in waves of 12, with notice | 382 | 0.79 and 1.18 s |
| 12 in cells of three, replaced in waves of 4; 12 million rows | 292 | 0.51 and 0.45 s |

The slowest drain took 6 s.

| Doubling | Rows for each worker, after | Load | Jobs a second | Gain |
| --- | --- | --- | --- | --- |
| 4 to 8 slow | 3.2 million | Rounds of 120, by 16 clients | 9.1 to 16.5 | 1.81 |
| 20 to 40 cheap | 1 million | The same | 10.7 to 16.0 | **1.49** |
| 8 to 16 cheap, twice | 0.75 million | 32 jobs open | 15.0 to 20.0; 12.3 to 18.2 | **1.33; 1.48** |
| 8 to 16 standard | 8 million | 32 jobs open | 8.0 to 14.4 | 1.80 |

I first blamed the second row on too few clients, and made the load follow the pool. The third row shows that this was not enough.
In its second run the workers were 91% busy both before and after, so the new ones did their full part. But a job's cost rose from
0.61 to 0.78 s of a worker. A read of shards calls every worker, and groups merge less on each. So the aim of 1.7 is met only where
workers have some millions of rows each. The later load counts whole sets of 40 questions, so its rates are good to about a tenth.

## What the simulation found

`python -m simulation run --repairs` broke 2 of its first 1,000 schedules, in the same way. A build published a span between a round's
copies and its commit. The draining workers were then no longer holders, and were let go with the only copies of that span. A commit
now waits for the new span, and a source is not let go. None of 1,500 schedules then broke.

## An error in the logs

The fault harness's logs had `FileNotFoundError` from `blocks_in`. Cancelling 180 jobs with large state gave 123 of them. A job's
pieces are deleted as it ends, while its cancelled reduce still has its moment of grace. No result was affected. It is no longer logged,
and 58 cancelled jobs gave none.

## Large state, measured again

`experiments/sql/state_under_churn.py` ran on 40 cheap workers, beside the last doubling. A job that lost its owner at 80% did 19%, 8%
and 0% more work. A fourth ended before its owner was lost. With a worker lost every 0.6 s, jobs took 1.42, 1.50 and 1.42 times as long.

## Measured again, with shards on workers that share files

The machine's load was 30 to 110. Every answer was right.

| | Result |
| --- | --- |
| 40 replaced in 330 s, half with no notice; 661 jobs | p95 to ready 0.83 s calm, and 0.82 meanwhile. No job failed, and nothing was short. |
| 40 replaced in waves of 12; 381 jobs | 0.83 and 0.85 s. One job said that two new workers' files were not yet counted. |
| `replacing_workers.py`: 12 workers, one in 12 s; and in waves of 4 | No file was short. |
| The same, one in 4 s | **Four files were left short, and a job waited over 60 s.** Copying begins after 5 s, and a drain waits only for last copies, so neighbours leave too close together. |
| Doubling 4 to 8 slow workers, 5 million rows each after | 1.77, 1.68 and 1.74 |
| Doubling 8 to 16 cheap workers, 0.75 million rows each | **1.12 and 1.03** |
| Large state, losing its owner at 80% | 15% more work, twice. In six more tries the job had ended first. |
| Large state, losing a worker every 0.6 s | 0.72, **1.98**, 1.22, 1.02, **1.68** and 1.14 times as long. The aim is 1.5. |
| `faults slow`: p95 as usual, and after 15 s | 0.110 and 0.198; 0.116 and 0.194; **0.193 and 0.392**, just over twice |

A first run of the first row ended early, as a worker's process had gone with nothing in its log. I did not find what ended it.

One of 2,648 jobs in the first large doubling failed with a division by zero, and its log was not kept. None of 6,252 more did. The likeliest place is a wave with only one batch of drawn shards, which
has no variance. Such a job now counts all its shards. That cause is not proved.

**The small table's doubling is not limited by repair.** A pool that had 16 workers from the start did 21.7 jobs a second, as 8 did 22 to 25. All were busy, and a job's cost rose from 0.32 to 0.56 s of a worker.
Two of the 40 questions group by two ids, and were over half of the cost. On 8 workers their state is small enough for the planner to merge, which no class throttles. On 16 each worker has nearly as many
groups, so the cheap workers shuffle them. Windows' edges also go to the files, as a call to 16 holders is predicted to cost more.

I guessed that the calls' fixed cost was the cause, and tried giving a small read in a crowd to as few holders as have its shards. The gain was 1.29, but only as 8 workers did less: 16 did 26 jobs a second either way.
It was not kept.
