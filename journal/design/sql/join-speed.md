# Bringing joins near DuckDB's time

## The problem

Thirty everyday queries over four logs were right, but took 2.8 times DuckDB's time. TPC-H at scale 3 took 4.7 times. Both had
five workers, and `lookup_mb` at 1. CPU was counted by process, and then by fragment in one process. Unless a figure says
otherwise, it is CPU seconds from one run on a busy machine, with 48 chunks and tasks sized for 16 workers.

## The roofline

A task runs DuckDB, so DuckDB's own CPU is the floor. Three costs come on top of it:

| Cost | Floor | Before | Now |
| --- | --- | --- | --- |
| Writing and reading a moved byte | 1.2 ns: a copy, a write and two checksums | 4.2 ns | About 3.3 ns, by the loops' own times |
| Carrying it to a worker on the same machine | Nothing | 5.4 ns | 0.2 ns |
| A job, before its first task and after its last | A few ms to bind | 45 to 100 ms | The same |

A task also costs 7 ms. DuckDB joins a row of 24 bytes in about 90 ns, and moving it costs 80. So a join of two large sides
cannot come under about twice DuckDB's time. The way to 1.5 is to move no rows.

## What each change gained by itself

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Workers of one machine read each other's pieces in place | Win rates, in the workers' own processes | 11.5 | 0.4 |
| | Bid density, which is large state | 13.7 | 0.6 |
| A side is broadcast by its cost, where `lookup_mb` allows | Click rate by a left join | 5.9 | 1.7 |
| | TPC-H 8 | 3.1 | 1.7 |
| A task keeps the plan's join order, with the last change | TPC-H 5 | 17.7 | 1.6 |
| Rows are gathered within cached blocks, and not scattered | ns for an integer, into 145 places | 8.5 | 3.7 |
| | ns for a text of 36 bytes | 42 | 31 |
| The groups that a `HAVING` keeps are measured before a join | TPC-H 18 | 3.9 | 3.2 |
| Variances are rounded 2,048 groups to a call | The last fragment of a `stddev` of 400,000 groups | 7.6 | 1.6 |

**Broadcast.** A side is broadcast if it fits in a task and in `lookup_mb`, and if loading it in every task costs less than moving the
large side. For a while `lookup_mb` was ignored here, as if it limited only what passes through a coordinator. That was wrong: it is the
operator's limit on what goes whole to every worker. So the gains from broadcasts need a limit that admits the side, as the default does. The
large side's filter is not known then, so the bar is four times as high where a Bloom filter could serve instead.

A small side that was hashed into 256 parts took longer to read whole than to join, and its frames' headers made it look large.
A relay used to merge it, which cost a barrier of 30 ms. Now an output of few rows also has them all in one last part. The tree
by which a broadcast spreads let only six workers begin until a task had ended, so it is kept for long stages and large pools.

**Tasks follow the pool.** Twenty-four tasks on 16 workers take as long as 32. An earlier entry kept the pool out of the splits,
so that a new owner would make the same ones. Each output's id now carries the pool's first size, and a new owner takes it from
there. The cost is that a resumed job with no outputs waits 2 s for one to be found.

**Join order.** A task's DuckDB has no counts of distinct values, and in TPC-H 5 it joined customers to suppliers by nation. On
the other 21 queries, turning its pass off changed nothing: 1.66 times DuckDB's CPU with it, and 1.68 without.

**Neighbours.** Spark reads a shuffle's files in the same way. The gain is for machines of many cores, and there is none between
one-core machines. Workers in different network namespaces still fetch, so the sandboxed fault runs test that path.

## Results

Each is one run, with 16 workers and 16 of DuckDB's threads on 32 cores, and synopses built. Ratios are of the time to the exact answer.
**These three ran while broadcasts and Bloom filters ignored `lookup_mb`**, which was 1. They show tables that are no lookups, with broadcasts of up to 48 MB.

| Queries | Geometric mean | Worst | Remarks |
| --- | --- | --- | --- |
| 30 journeys, 192 chunks | 1.61 | 2.9 | This was before shards were levelled, and while short stages still spread a broadcast by a tree. |
| The same, from another seed | 1.24 | 2.5 | The host was contended, and DuckDB took 1.4 times as long as above. Three queries that are no joins also gained from other work on shards and rollups, which is worth 13%. |
| TPC-H, scale 10 | 1.82 | 4.2 | Queries 1 and 6 are no joins, and take a third of DuckDB's time. The other twenty take 2.16 times. |

With `lookup_mb` at 1 and honoured, five workers on a busy machine took 1.56 times DuckDB's time for the journeys on 48 chunks, and
at worst 5.0, for the click rate. TPC-H at scale 3 took 2.55 times. The first figures of this entry had no synopses, and these do.

A last run with the limit honoured, on 16 workers of a quiet machine, gave 1.31 for the journeys on 192 chunks. The click rate and the semi join to clicks
each took 5.0. TPC-H at scale 10 gave 2.00, or 2.4 without queries 1 and 6.

## What did not help, or was not built

- Letting DuckDB's allocator keep freed memory saved about 5% in one run, and would undo the cap on an executor's memory.
- A `FULL` join as a left join and an anti join scans twice. Those two cost 2.6 against its 2.8, so it was not built.
- Planning takes 40 ms for TPC-H, and no step has over a sixth of that. It is why short queries stay at three times or more.
- Aggregation before a join was not built. It needs counts of distinct values after filters, which the catalog lacks.
- Narrow encodings were not built. They would save a network's bytes, but no time on one machine.
- An exact sum of floats still costs 3 to 6 times DuckDB's CPU over rows in memory, and a variance 15 to 21 times (it was 16 to
  59). What is left is six sums in SQL for each exact one. Sharing their common steps saved a tenth. The two sums of
  BIGNUMs cost 15 ns a row each, even when every value is null. Only an aggregate of our own would remove them.
