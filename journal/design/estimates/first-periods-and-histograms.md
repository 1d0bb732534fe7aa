# Early answers for sessions, cohorts and histograms

## The problem

At ±10%, 11 of the 30 queries over joins were ready in a third of their exact time, and the aim was 12. [thin-shards.md](../synopses/thin-shards.md) lists what blocked
the others. Only a query whose exact run takes several seconds has room for a slice, its heavy keys and its edges. Four such queries had a route within reach.

## The rules

| Query | What blocked it | The rule |
| --- | --- | --- |
| Sessions by day | The tiny first days were 9,000 times too wide, and a filter on the day cannot pass a window. | A filter for the *first* days can, if the window is ordered by that time and looks only back. |
| | Each day allowed for all 13,000 rows of the largest light user. | A day allows for the sum of its hours' peaks. One range in 32 was then enough. |
| Retention at listed ages | The first cohorts are tiny too. | The same filter passes `min(ts)`. The join's other side is only tested against those few users. |
| | Nothing told which pairs of cohort and age can exist. | The summaries list the days of each part. The query's own conditions pick the possible pairs, and the slice must have seen them all. |
| Frequency histogram | `sum(n)` was 15 times too wide, as every bucket allowed for the largest user. | In a bucket of `least(n, 20)` below 20, the sum is the bucket times the count. The buckets can be counted, so none need be feared unseen. |
| Spend without bots | A first stage moved and merged 10 million users, to keep four. | Each shard tests the `HAVING` on its light keys. |

## What failed, and what it costs

These are single runs at 192 chunks, with the seed that the rules were made on, on five workers of a busy machine.

| Query | Before: ready, exact, s | With its rules alone |
| --- | --- | --- |
| Sessions by day | 12.4, 12.4 | 4.7, 14.8 |
| Retention | 8.9, 8.9 | 3.7, 11.9 |
| Frequency histogram | 4.7, 4.7 | 2.3, 6.5 |

So **the exact answer comes later**, by about the time that the job takes to be ready, since the exact run reads everything again. That also flatters the
ratio of the two times.

- Retention's edges were at first refused as too dear. The planner took their filter to keep half the rows, so it did not test the other side against their keys.
- To weigh such a tested scan at a third let edges through that prune nothing. To weigh the exact run alike refused good ones, since the planner takes a side
  of groups for rare even where every key matches. Edges must now leave a third of the chunks unread, and join at most a third.
- The pass for heavy keys decoded every shard twice, once to find no row. That took 2.7 s of CPU in a profile, and is now skipped.
- The first `HAVING` rule read a column that a state may leave out. Its tasks failed, the job fell back on the files, and the answer was right but five times late.
  The test now reads the job's log as well.

## On new seeds

`joins.py --workers 16 --error 0.1` ran once on each of three new seeds at 192 chunks, on 16 cores of a machine of 32. The other 16 wrote data and ran eight throttled workers
for part of that time. The code before these rules was not run there. All 90 answers were right.

| Seed | Ready in a third of their time | Bounds held | Exact time over DuckDB's | Sessions: ready, exact, s | Retention |
| --- | --- | --- | --- | --- | --- |
| 901 | 13 | 540 of 558 | 1.55 | 2.31, 7.11 | 2.19, 7.26 |
| 902 | 12 | 544 of 558 | 1.53 | 2.11, 6.83 | 2.02, 5.98 |
| 903 | **11** | 545 of 556 | 1.49 | 1.91, 5.36 | 2.04, 5.76 |

Sessions and retention are always early, but lie on the line, so **the aim of 12 is met only by luck**. The first waits for its heavy keys. The second waits while DuckDB tests
every row against the first cohorts' users. To test each shard's dictionary of keys instead is the next thing to try.

The other two rules added no query:

- The histogram was never early. A fresh table's whole shards lack its columns. On the seed that the rule was made on, they had them.
- The `HAVING` rule spares the merge, which was 0.4 s of the 2.2 until ready. The rest of that stage reads the shards, so spend without bots was still ready only at 0.44 of its time on five workers.

## What was not built

| Query | Why |
| --- | --- |
| Clicked spend; win rate with surplus | By calculation, thousands of the dearest auctions would have to be counted first, and the stored sixteenth would still barely do. |
| The last cohort, or the last day of sessions | It depends on all earlier rows. |
| Reading only the heavy keys where a `HAVING` exceeds the largest light key | The test in each shard serves any threshold. |
