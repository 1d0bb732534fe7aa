# The main job against 0.5.0, on one machine

a7701d6a and 0c574e7f took turns on an idle machine of 32 cores, on three unseen seeds of traffic and a new table. Each had chosen its own synopses from other traffic.
`benchmarks/load/throttled.py --check 30` played 600 jobs at once on ten throttled workers, each with 20 chunks of 600,000 rows. The main job's chunks are 2.5 times as large.

For each schema, the 90 exact answers of each version that were checked matched DuckDB's. Bounds were not checked here.
**One of the new code's 3,600 jobs failed,** on the third seed of parcels, and none of 0.5.0's. It did so again in five of six replays.
A top N's second wave was sized from two trials that had rounded to the same number of shards, which gave 0 over 0. That is mended, and the query then ran 96 times on a smaller table where it had failed at once.
The times below are from before that.

| Seconds | Ads, 0.5.0 | Now | Parcels, 0.5.0 | Now | Aim |
| --- | --- | --- | --- | --- | --- |
| p95 to ready | 8.7, 9.9, 9.2 | 8.6, 7.4, 8.5 | 10.1, 11.4, 11.5 | 8.3, 10.1, 10.3 | Half |
| Median | 2.5, 2.7, 2.2 | 2.3, 2.3, **2.3** | 3.5, 2.7, 2.8 | **3.6, 3.2, 3.1** | A third |
| Rollups' jobs, p95 | 4.9, 4.4, 4.2 | 4.9, 3.7, **4.4** | 4.9, 4.2, 4.3 | 4.4, **4.6, 4.7** | 2 |
| The cheapest 570 jobs' cost, in pool seconds | 6.7, 7.5, 7.3 | **6.8**, 6.1, 6.4 | 7.5, 8.4, 8.1 | 6.1, 7.5, 7.7 | |
| All exact | 20.2, 15.5, 20.4 | **25.7**, 12.7, 16.2 | 21.4, 23.1, 25.3 | 18.1, 19.5, 19.8 | |
| A lone job, in ms | 78, 79, 49 | **86**, 77, **68** | 84, 82, 96 | **88**, 81, **101** | No slower |
| Both builds, once and side by side | 182 | **193** | 177 | **198** | |

**Every aim is missed,** and the bold figures are worse. p95 is lower on all six seeds, by 7% and 11% at the median. A lone job's figure is the geometric mean of only 30 jobs.

So small a pool has no cells, gathers or [turns](../design/jobs/turns.md), where most of this release's work on crowds went. Its p95 is 1.2 to 1.4 times what the cheapest 570 jobs cost, so only cheaper jobs could halve it.
