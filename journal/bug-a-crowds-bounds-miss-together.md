# Not a fault of the bounds: a crowd's like queries miss together

**Found by:** The run on 500 machines, in one of whose crowds 90% of the 95% bounds held.

**How it showed again:** On one machine with 8 workers and 32 shards, 32 clients asked 600 overlapping distinct counts of 400,000
users. Of the 596 that were ready from waves, 556 held, which is 93.3%.

**Cause:** Like queries share the luck of the table's one dealing. With the same counts, perfectly even draws of 4 shards and normal
bounds, that dealing gives 93.8%. Forty dealings give from 84.8% to 98.8%, and 95.0% on average. So each bound keeps its confidence,
and a crowd's share of misses does not settle at 5%, as the manual says of jobs that share shards.

The crowd's draws were uneven too: one shard was in 218 waves, and another in 32. Waves go to the machines that are free, and on
500 machines each has few shards. That can only tie the misses closer, and was not measured at that size.

**Fix:** None. Independent misses would take a new dealing for each job.
