# Lone jobs, and outages of S3

Measured at 93521bf2, on a 32-core AMD EPYC machine with 128 GiB that ran nothing else.

## Outages of S3

**All three scenarios miss their marks, and 13080e6b misses them too.** So the [misses on a busy machine](../design/durability/fault-checks-after-groups-and-partial-deletions.md) came neither from its load nor from the changes since.

```sh
foresum generate DATA --chunks 240 --rows 25000
python -m benchmarks.failures.run DATA --files s3 --max-age 300 five_percent s3_down s3_slow
```

Each commit ran that three times. The six runs were side by side, not in turn, each on five cores of its own. The machine was 12 to 73% busy, over spans of 20 s.

| p95 to ready, s | 13080e6b | 93521bf2 | The mark, from each run's `calm` |
| --- | --- | --- | --- |
| `calm` | 0.47, 0.43, 0.67 | 0.29, 0.35, 0.36 | |
| `five_percent` | 2.78, 2.65, 3.19 | 2.56, 2.96, 3.19 | 1.6 to 2.3 |
| `s3_down` | 26.7, 27.1, 26.4 | 26.1, 26.8, 26.6 | The same |
| `s3_slow` | 15.2, 23.1, 14.2 | 8.1, 13.8, 10.0 | The same |

No job failed, hung, or was stale or wrong. Two were refused, in the second `s3_slow` of 13080e6b.

In every `s3_down`, 23 to 27 jobs were slow. The first seven to wait out the outage were due at the same times in all six runs: three that filter on one advertiser, and four of `max(bid_cpm)`.
So they most likely need columns or rows that no synopsis of this small table holds. That was not traced. The [earlier 0.82 s](../design/durability/drains-and-cut-coordinators.md) had 12 workers,
where these have 18. `s3_down` was not run without `five_percent` before it.

A first try gave no figure in 550 s. Its six runs shared `/tmp`, where SeaweedFS names its sockets by port. With a `/tmp` for each, they ran.

## Lone drill-downs against ClickHouse

The aim is 0.7 of sorted ClickHouse's time on at least 350 million rows, with no kind over 1.2. **That size was not measured. On 36 million rows, Foresum takes 2.9 to 3.5 times as long as ClickHouse.**

```sh
foresum generate DATA --chunks 24 --rows 1500000
python benchmarks/latency/lone.py FOLDER DATA --workers 16 --check 20
```

Each commit kept its own cluster, and they took turns on seeds 701 to 703, with 120 jobs each. No job failed. The first 20 answers of each run were checked, and all matched DuckDB's.
ClickHouse 26.12 (chdb) ran the same jobs on all 32 cores, with the table and translation of `benchmarks/latency/peers.py`. The quicker of its two tries counts, and Foresum has one.

| Geometric mean to exact, ms, by seed | Jobs | a7701d6a | 93521bf2 | ClickHouse |
| --- | --- | --- | --- | --- |
| `plain` | 69 | 40, 35, 38 | 39, 42, 35 | 15, 17, 19 |
| `many-groups` | 66 | 43, 43, 53 | 47, 52, 48 | 22, 26, 20 |
| `entity` | 161 | 43, 39, 42 | 46, 42, 40 | 9.6, 8.6, 10.4 |
| `distinct` | 39 | 47, 47, 52 | 41, 57, 52 | 13, 24, 15 |
| `extreme` | 20 | 43, 43, 39 | 51, 43, 35 | 13, 15, 25 |
| `wide` | 5 | 55, 52, 151 | 69, 63, 95 | 55, 8.7, 75 |
| All | 360 | 42.7, 40.7, 45.5 | 44.6, 46.3, 42.6 | 12.9, 14.4, 14.5 |
| p95 of all | | 61, 57, 80 | 67, 65, 75 | 38, 50, 61 |
| The slowest | | 82, 125, 166 | 105, 163, 171 | 55, 95, 144 |

Every kind is over 1.2 in every run. The two commits' ranges overlap, so there is no gain. A job's compile takes 9 to 17 ms, and its commit 7 to 10: together, more than ClickHouse's whole time.
So small a table shows little but fixed costs, and does not settle the aim.

A try on 352 million rows (236 chunks, 32 workers) was stopped after 570 s, before any job was timed. ClickHouse's table, there partitioned by day, took 150 s and 10.6 GB.
The cluster of a7701d6a took 280 s and 21 GB, and 33 GB were still free for the other. Allow about 15 minutes to prepare that comparison.
