# Leaving out rows that add nothing

**Problem.** Two thirds of the ad log's jobs total a column that is null in 70% of the rows. Those rows have their own leaves, with no
page of that column. Yet their keys and filters were read, only to count each group's `_rows`.

An exact answer uses `_rows` only to choose its headline, and not even for that under a `LIMIT` or with no keys. The idle rows can
also add groups, whose totals are null or zero. So a call reads the other leaves first. It leaves out the idle ones if it has by then
every group that the keys allow, or enough groups that rank ahead of a null. Otherwise it reads them too, and nothing is read twice.

A leaf is idle if running the aggregates' arguments on its heads alone gives nulls. That needs no rules of its own, as the loop
already skips what a `FILTER` or a `CASE` rules out.

A zero would turn a null sum into a number, and would outrank a negative one, so at first it counted only where all groups were
known. Then the two dearest jobs of a burst on 100 machines were top Ns of `count_if`. The planner now proves from the summaries that
the score is never negative and the other sums' arguments never null. One of those jobs went from 24.5 MB and 2.6 million groups a
worker to 7.8 and 1.1.

**Estimates use `_rows`,** so such a run must never reach one.

| Option | Verdict |
| --- | --- |
| Only for jobs with `reuse=False` | Benchmarks would gain, and users would not. |
| Never keep these plans' runs for a later job | Dashboards on growing tables would lose their reuse. |
| Mark the run, do not keep it, and read every row when the query is repeated | Chosen. A repeated query pays for one more read. |

**Gain.** It took the cost of [254 real jobs](../synopses/segment-bytes.md) from 2.59 to 2.42. **The guess was 14%,** but the dearest jobs count
users, or have no limit. A top N by two ids went from 370 ms and 1.4 million groups to 170 ms and 0.6 million.

## Series

Every point of a series is a headline row, up to 1,000, so a short one makes no use of `_rows` either. The planner proves from the summaries that a series by hour or day has no more. A worker
counts the points that the window allows, and leaves out the idle leaves if it has met them all. On one worker's share of 15 billion rows, the series of a price or of wins in three real crowds
read 221 MB in place of 314, and took 28% less CPU on a busy machine.

To leave them out for every query would save a further 0.7 pool seconds a crowd. Any other headline goes by the groups' rows, so that would change which rows it has.
