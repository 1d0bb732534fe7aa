# A top N finds its winners first

**The problem.** The dearest jobs on 100 machines were top Ns by two ids. One took 37 s and a third of a run's cost. Each worker built a million
groups or more, stored them and then thinned them, for an answer of ten rows.

**Estimates do not help.** No sample bounds a maximum. For a total, a wave costs about twice as much for each shard as the exact read, since its groups are
not shared. It must also have over a tenth of the shards before it rules out a group of a few large users. To choose candidates by one wave and count only those
would have cost about half of the exact read, and then all of it again.

**What was built** gives the exact answer instead. Scouts report each worker's best groups and a floor for the rest. If those settle the winners, the read is sent
with a program that has `key IN (winners)`. Nothing else changes, so a late, lost or repeated read needs no new rule. A worker that ignores the filter is still right.

These are for one shard of 5.9 million rows, with four shards a call, on a busy machine. A throttled worker takes 5 ms for each MB. The first column leaves out the
storing and thinning of large state, which added a seventh to a fifth on the real pool.

| Top N | All groups, MB and ms | Scouts | Winners only | Is it scouted? |
| --- | --- | --- | --- | --- |
| 25 publishers and advertisers by highest bid, with the mean | 11.5, 80 | 0.35, 2 | 5.8, 18 | Yes |
| 10 publishers of one advertiser, the same | 8.2, 7 | 0.22, 2 | 3.6, 6 | Yes |
| 100 publishers, the same | 43.5, 62 | 0.59, 2 | 38.9, 82 | Yes, for no gain |
| 10 publishers by highest price, with the first time | 6.5, 25 | 0.31, 1 | 3.2, 41 | No |
| 10 advertisers and publishers by their bids | 49.3, 344 | 49.5, 176 | 4.6, 9 | Yes |
| 25 publishers and campaigns by wins | 2.7, 49 | 0.85, 12 | 0.9, 3 | Yes |
| 10 publishers and campaigns by clicks | 4.3, 70 | 0.32, 2 | 1.0, 4 | Yes |
| 100 publishers and advertisers by spend, with a filter | 6.9, 27 | 7.2, 43 | 5.4, 22 | No |

The wrong guess was that winners would be a small part of the rows. The publishers with the highest bids are mostly the largest ones. So scouts gain two to three times where
state is the cost, and little or less than nothing elsewhere. The thresholds in `planner/shard_routes.py` keep them to the first case.

A scout of a total needs no row that adds zero. To filter those out took the scouts of wins from 29 ms to 12. Clicks have their own leaves, so a top N by them gains ten times.
The rows for bids and spend were measured before that. A job still tries the weighted samples first, if they may make it ready.

## Top users from the heavy keys: measured, and not adopted

The top users by a total are nearly always heavy keys, and the catalog bounds every other key. `experiments/patches/heavy_leaves.patch` gives spread rows their own leaves. Such a job
then read 0.8 MB of a shard in place of 13.7, and the bound settled 19 of 31 jobs. That is hopeful, as 8 shards stood for all 512.

But those leaves prune less well, so all other jobs read 3.2% more. Top users are 1% of the traffic, and the two came to about the same bytes. It is worth another look for
traffic that ranks users more often.
