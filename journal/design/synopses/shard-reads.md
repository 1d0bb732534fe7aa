# Counting a job's chunks from shards

## The problem

Every part of a planner took the chunk as its unit: runs, their disjointness, held state, resuming and reuse. A shard holds a part of
every chunk, so no read of one shard finishes any chunk. Jobs had to count by shard and still keep the five promises.

## The unit

A unit is one shard of all the chunks that the job takes from shards. Shards are numbered above every chunk's id, so one `ChunkSet` labels
both kinds, and merging, holding, gathering and reducing needed no change. The generation and the chunks are in the stage's lineage, so a
new owner takes over a held run only if its units mean the same.

A second label for shards would have touched every message and file that carries a run. It was not built.

## When a shard has no copy left

| Option | Verdict |
| --- | --- |
| Wait for repair | Derived data is never waited for. |
| Scan the files for just the lost shard | It reads every file anyway. A second loss would need a third kind of unit. Not built. |
| Drop all that was read of the shards, and scan | Chosen. It wastes at most one read of the shards. |

To be dropped, shards' runs must not be merged with chunks' runs. So they have their own accumulator until all else is counted. A loss
can still come later, while large state is being reduced. Finished partitions cannot be kept then: a distinct count from shards has counts
where one from files has ids, so a mixture would count some users twice. The stage starts again instead. In 1,000 simulated schedules,
1,131 answers came from shards and 399 from files, and 11 stages started again.

Reads of packs give a silent holder up at once. For shards that would turn a busy moment into a scan of the table. So a silent last
holder is awaited for as long as that scan would take, which costs at most twice the better choice.

A query that fails on shards is run on the files before it fails the job, so its error is the same on every path.

## Placement

The general `assign` weighs each split through several callbacks. Shards are all of one size, so `balance` is a tight greedy loop over
two names. These are planning times for a job on 4,096 shards and 100 workers, with workers that answer at once:

| | Tasks | Planner, ms |
| --- | --- | --- |
| Two full passes, tasks of 64 million rows | 227 | 37 |
| One pass and each worker's last four again, tasks of 500 million rows | 109 | 26 |

The two changes were measured together. Large pools follow a standing plan through their cells, and weigh no holder for each job.

A ready job weighs each holder's finish time by its price for a unit of work. Between one fast and one cheap holder, the cheap one then
takes 20 of 64 shards, and 8 while the job is urgent.

## Hedging

The usual rule waits 0.2 s past twice a prediction, and predictions of a shard's time are off by ten times for some plans. So a read is
judged by its peers once half have ended, with 20 ms of slack. Hedges share the pool's budget for duplicates. On a throttled pool of ten,
they added 1.4%, 0.8% and 0.6% to the shards read, in three runs of 150 jobs.

## Masking

Pruned chunks are not masked, as they have no matching row and a mask costs a column. The guess was that masks would win back the
pruning that files get from being cut by region. They did not: 150 jobs read 3,020 MB with masks and 2,965 without.

## A window's edges

A few chunks are read from their files if a call to every holder would cost more. On 100 machines, such jobs took 17 s at the median in a
burst, against 1.1 s for rollups alone. On a busy pool each chunk went to its usual worker, whatever its class. Logs of another burst also
showed chunks moving to and fro between their two holders, since each rescue recalled the last grant. These are seconds to exact for 25
jobs of four chunks among 83 large ones, on 20 simulated workers, as means over four seeds:

| | p50 | p95 |
| --- | --- | --- |
| Before | 0.93 | 2.13 |
| A rescue leaves the first grant in its queue | 0.93 | 2.14 |
| And up to eight urgent chunks go to their fastest holders | 0.67 | 1.31 |

The simulation never reproduced the 17 s, so its cause is not known. The first change is kept for the logs' sake alone.

## What it gains

`benchmarks/latency/misses.py` ran 0.3.0 and this code side by side, each on ten throttled workers of one busy machine. Each table has 32
chunks, and learned from 200 jobs of one seed. All 150 answers of another seed matched DuckDB's. These are costs to be exact, as shares of
0.3.0's, with the number of jobs that rollups missed:

| | All | Distinct | Entity | Many groups | Extreme | Plain | Wide |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ads, 48 million rows | 0.59 (81) | 0.28 (12) | 0.78 (49) | 0.73 (4) | 0.54 (5) | 0.50 (7) | 0.95 (4) |
| Parcels, 32 million rows | 0.60 (93) | 0.29 (5) | 0.52 (63) | 0.63 (8) | 1.42 (7) | 1.10 (6) | 1.41 (4) |

**The aim was 0.25, and it is missed.** The jobs that rollups mostly answer cost 1.3 and 1.75 times as much as before, and are a
seventh and a fifth of the total. Blocks had served their edges for less. A top N by the key has since stopped shuffling.

Earlier runs on a third seed showed where the cost lies. That seed has more distinct counts, and gave 0.69 at first and 0.41 once
the shards had every column and shorter keys. Of its last 46 units, reads of shards took 32 and reduces 8. The bytes of those reads would
alone have been billed 23, which is 0.21 of 0.3.0's cost. So the throttle's roofline for this format is about the aim itself, and fewer
bytes are the only way to pass it. Two medians over a million groups took 27% of the total, as much as they had from blocks.
