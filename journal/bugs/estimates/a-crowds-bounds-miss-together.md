# Not a fault of the bounds: a crowd's like queries miss together

**Found by:** The run on 500 machines, in one of whose crowds 90% of the 95% bounds held.

**How it showed again:** On one machine with 8 workers and 32 shards, 32 clients asked 600 overlapping distinct counts of 400,000
users. Of the 596 that were ready from waves, 556 held, which is 93.3%.

**Cause:** Like queries share the luck of the table's one dealing. With the same counts, perfectly even draws of 4 shards and normal
bounds, that dealing gives 93.8%. Forty dealings give from 84.8% to 98.8%, and 95.0% on average. So each bound keeps its confidence,
and a crowd's share of misses does not settle at 5%, as the manual says of jobs that share shards.

The crowd's draws were uneven too: one shard was in 218 waves, and another in 32. Waves go to the machines that are free, and on
500 machines each has few shards. That can only tie the misses closer, and was not measured at that size.

**Telling luck from a fault:** `experiments/estimates/crowd_coverage.py` gives a real crowd 200 populations with no id in common, and so 200
dealings. It has 16 clients, 5 workers and at least 32 shards, and users of unlike sizes. Two salts gave 2,936 jobs that were ready
from waves. This percentage of their 95% bounds held, with its standard error between populations:

| Measure | Salt 1 | Salt 2 | Bounds |
| --- | --- | --- | --- |
| Distinct users, all populations in one job | 95.00 ± 0.22 | 95.18 ± 0.26 | 170,800 |
| Distinct users of one, so that a job stops on its own luck | 95.74 ± 0.51 | 95.06 ± 1.02 | 2,082 |
| A sum, all in one job | 98.80 ± 0.06 | 98.78 ± 0.11 | 59,200 |
| A sum of one | 99.37 ± 0.36 | 98.02 ± 0.97 | 675 |
| A mean | 100 | 100 | 59,875 |

So neither small waves, nor stopping, nor the choice of workers lowers the coverage. Yet in the first row, 36 of the 400 dealings
saw 90% or less over hundreds of jobs, and one saw 83%. A crowd like that on 500 machines comes about once in eleven here.
Distinct counts show it first, as their variance is known, and so their bounds have no caution to spare.
The order in which shards finish cannot bias a total: a wave is fixed before it is read, and is estimated only once all of it is in.

**Fix:** None. Independent misses would take a new dealing for each job.
