# Benchmarks of earlier releases

These figures were once the manual's. They are of 0.2.0, or of the code that led to it, unless they name another release.
The sections on 0.4.0 have the method that the manual gives.
[The manual](../../docs/reference/benchmarks.md) has the present ones.

Unless a section says otherwise, the machine was a virtual one with 32 AMD EPYC cores and 125 GB, running nothing else. The
*reference table* is an ad log of 512 chunks, 768 million rows and 33 GB, all in the page cache. The *reference traffic* is
drill-downs on it. Both came from separate generators. These commands make their like:

```sh
foresum generate logs --chunks 512 --rows 1500000
foresum bench load --data logs --coordinators 3 --workers 32 --warm 300 --in-turn --jobs 80
```

## 0.3.0 against 0.2.0

The command above ran on 64 chunks, with `--warm 150`, three times on each release in turn. Single queries then ran on those
files with no samples or rollups. Each figure is the median (and range) of the runs, in milliseconds. Only the drill-downs were
timed after the release's later fixes.
[The journal](what-the-fixes-cost.md) has the commits, the queries and every run, and what CSV files and spills now cost.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Drill-downs to ready, geometric mean | 56 (54–57) | 59 (58–64) |
| To exact | 59 (57–61) | 63 (61–68) |
| To ready, p95 | 167 (151–176) | 188 (173–476) |
| The table's first build, in seconds | 12.6 (12.5–24.8) | 12.9 (12.6–13.7) |
| A sum by country, from the files | 164 (164–178) | 172 (168–185) |
| Top campaigns by distinct users | 1,265 (1,263–1,278) | 1,234 (1,221–1,347) |
| A sum of floats over a `UNION ALL` | 425 (382–441) | 484 (480–557) |
| Two lists side by side | 917 (906–917) | 868 (852–1,006) |
| A correlated `EXISTS` | 3,083 (3,017–3,595) | 3,238 (3,105–3,425) |
| Eight filtered `arg_max`es side by side | 3,134 (3,083–3,452) | 12,883 (12,517–14,219) |
| A tiny query | 22 (20–22) | 25 (20–28) |
| The same, with a CTE | 23 (21–24) | 29 (27–34) |
| An upload of 100 rows | 39 (37–40) | 41 (36–54) |

## One drill-down at a time

Three coordinators and 32 workers were warmed on 300 jobs of one seed. The cluster was then started six times,
and each time played 15 untimed jobs and then 36 of a new seed, with `reuse=False`. Every exact answer matched
DuckDB's, and 835 of 869 bounds held at ready. The figures are geometric means in milliseconds, and p95 in brackets.

ClickHouse (chdb) ran 144 of the jobs, and the quicker of two tries counts. It ran none from the two seeds in which
it met a quantile that had been translated wrongly.

| Kind | Jobs | Ready | Exact | DuckDB | Ready, of those 144 | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 53 | 81 (241) | 81 (241) | 283 (828) | 84 | 201 |
| many-groups | 48 | 89 (232) | 89 (232) | 302 (883) | 93 | 192 |
| entity | 68 | 66 (241) | 66 (241) | 235 (515) | **66** | 75 |
| distinct | 30 | 138 (824) | 240 (4,499) | 358 (1,723) | **128** | 85 |
| extreme | 15 | 162 (1,943) | 162 (1,943) | 306 (1,076) | **282** | 321 |
| wide | 2 | 119 (623) | 119 (623) | 380 (856) | | |
| all | 216 | 88 (**487**) | 95 (759) | 282 (989) | 90 | 131 |

The figures in bold miss the aims: a p95 of 200 ms, and half of ClickHouse's time for each kind. The slowest job, a `max`
and an `avg` of a float for each of 20,000 publishers, took 4.0 s, where DuckDB took 1.2.

Against the release before 0.2.0, p95 is about halved, the usual job takes as long, and plain ones take 2 to 6 ms more.
[The journal](../design/access/what-jobs-read.md#lone-jobs-before-the-layout) has that comparison.

### What the synopses cost

| One run | Seconds | CPU seconds |
| --- | --- | --- |
| The first set, before there was a layout | 40 | 1,066 |
| The first set | 115 | **2,643** |
| `wait()` after the 300 jobs | 69 | 1,633 |

They then took 47% of the table's bytes. The last two rows count the whole machine's CPU. The figure in bold misses
the aim, which is twice the first row. The layout is built last, so first estimates do not wait for it.

## What shards save

These are single runs of the code that led to 0.4.0 on a busy machine, beside 0.3.0. `python -m benchmarks.latency.misses run DATA --schema ads` warms ten throttled workers
on one seed of drill-downs over 32 chunks, and plays 150 of another. Every answer matched DuckDB's. Figures in bold miss their aims.

| The jobs that rollups miss, as a share of 0.3.0's figure | Ads | Parcels | Aim |
| --- | --- | --- | --- |
| Cost to be ready | **0.74** | **0.34** | 0.1 |
| Cost to be exact | **0.51** | **0.38** | 0.25 |
| The same, for distinct counts | 0.34 | 0.15 | |

The throttle's charge for bytes limits these. Jobs that rollups mostly answer cost 1.0 to 1.35 times what they did, as their windows' edges are dearer.

On one core, such a job over 30 million rows of parcels reads a mean of 10.7 MB (`benchmarks/storage/segments.py`).
On a quiet machine, with an earlier format of segments, a lone drill-down over 96 million rows is exact in **47** ms, against 17 for ClickHouse on its own sorted table. Most of that is a job's fixed cost.
600 at once over 112 chunks are all exact in **8.6** s (7.9 to 10.5 in twelve rounds), against 25 in one run of ClickHouse. The aims are a half and a quarter of its times.

## Without rollups

```sh
python -m benchmarks.latency.overhead DATA
```

Three runs, alternately with release 0.1.0, which had no executors and scanned with DuckDB alone. Each
figure is the median (and range) of the runs. The first three rows are that script's geometric means,
on 64 reference chunks with samples and 8 workers. The rest are exact answers on the whole table with
`samples=False` and 32 workers.

| | 0.1.0 | Later code |
| --- | --- | --- |
| Small jobs ready, ms | 47 (39–50) | 51 (50–60) |
| Scans for a `max`, CPU seconds | 2.54 (2.00–2.61) | 1.96 (1.78–2.08) |
| The same, seconds | 0.38 (0.31–0.39) | **0.47** (0.46–0.52) |
| `max(price_micros + latency_ms)`, seconds | 0.61 (0.60–0.63) | **0.85** (0.79–0.88) |
| A `max` and a `sum` by country | 1.04 (0.99–1.10) | **1.16** (1.05–1.18) |
| Top publishers by a `max` | 1.05 (1.05–1.10) | 0.76 (0.69–0.87) |
| `reach`, over DuckDB's time | 1.41 (1.31–1.42) | 1.16 (1.12–1.19) |

The aims are at most 5 ms more to ready, scans within 5%, and `reach` within 1.2 times DuckDB. The
figures in bold miss them, and one of the three runs missed the first. The later code's figures for
the three single `max` queries are from later runs on another such machine, and are not alternated.

## Several stages

```sh
python -m benchmarks.latency.stages times logs
python -m benchmarks.latency.stages coverage small-logs
```

The table had 112 reference chunks and no rollups. There were four throttled workers, on a machine whose load
average was 20 to 50. Each query groups by device, and ran three times. Every exact answer matched DuckDB's.
Coverage is of first snapshots at 95%, by country, over 40 draws of the samples of 24 chunks of 100,000 rows.

| Query of [several stages](../../docs/guide/sql.md) | Seconds to ready | To exact, median | Bounds that held |
| --- | --- | --- | --- |
| A ratio of two periods | 1.4 to 2.8 | 2.2 | 100% |
| The same as one stage, with `FILTER` | 0.24 to 0.26 | 4.2 | 98.3% |
| A weighted difference | 1.6 to 2.2 | 2.2 | 99.8% |
| Two periods in a `UNION ALL` | 0.57 to 0.96 | 1.6 | 96.2% |
| A share of a total | 0.36 to 1.2 | 2.1 | 97.9% |
| The 14 days before `max(ts)` | 0.60 to 0.84 | 1.4 | 96.6% |

On a table this small, a ratio or a difference of two stages is ready little sooner than it is exact.

## Other people's queries

All 43 of ClickBench's queries and all 22 of TPC-H's give DuckDB's answers, under the default settings. Their
texts are not in this repository. Put them in a file, each ending in a semicolon and a new line:

```sh
tpchgen-cli parquet -s 1 --output-dir tpch
python -m benchmarks.queries.suite tpch queries.sql
```

It adds each file or folder as a table to a cluster of four workers, and gives DuckDB four threads. Names, types,
rows and order must agree, doubles to seven digits. Where a `LIMIT` cuts through a tie, any of those rows will do.
Times are to the exact answer, and are medians of three runs that alternate with DuckDB's. **The machine's load
average was 44 to 95**, so read only the ratios, and those loosely.

| Queries | Data | Right | Time against DuckDB's: geometric mean | Worst |
| --- | --- | --- | --- | --- |
| ClickBench | Ten million generated rows with its 105 columns, in 20 files | 43 of 43 | 1.2 times; 2.0 in a single run at a lower load | 4.7 times, for 90 sums |

### Joins and windows

These are of the code that led to 0.4.0. Each is one run, with `--lookup-mb 1`, so that tables meet through shards or the exchange. The first two had 16 workers
against 16 threads on a quiet machine, with synopses built. Workers on one machine read each other's pieces in place, so a pool of separate machines will be slower.

| Queries | Right | Time against DuckDB's: geometric mean | Worst |
| --- | --- | --- | --- |
| Click rates, funnels and sessions over four logs, with 192 chunks of impressions | 30 of 30 | 1.39 (the aim is 1.5) | 3.4 (the aim is 4) |
| TPC-H at scale 10, in 32 parts | 22 of 22 | 1.82 (the aim is 2), or 2.2 without queries 1 and 6, which join nothing | 4.9 |
| TPC-DS at scale 1, on three workers of a busy machine | 99 of 99 | | |

At ±10%, on eight workers of a busy machine, **7** of the first 30 were ready in a third of their exact time. The aim is 12.
On one worker of 512 MB, going from 16 to 160 million rows takes **13.3** times the CPU for a join and 10.8 for sessions. The aim is 12.

### Rows and large joins

The same command, on 32 reference chunks with 49 million rows, and a lookup of three million users:

| Query | Seconds | DuckDB |
| --- | --- | --- |
| The first 10 rows | 0.06 | 0.07 |
| The newest 100, with every column | 0.64 | 0.59 |
| The dearest 100 | 0.29 | 0.72 |
| One advertiser's 16,000 rows, sorted | 0.12 | 0.12 |
| The newest 200,000 | 0.60 | 1.2 |
| 14.6 million rows of four columns, downloaded | 5.5 | 1.6 |
| Spend by the users' age | 5.1 | 2.8 |
| One advertiser's rows by age | 0.41 | 0.50 |
| `user_id IN` a fifth of the users | 2.9 | 1.2 |

## Large state

```sh
foresum generate FOLDER --chunks 512 --rows 1500000
python -m benchmarks.queries.large_state FOLDER campaigns reach --runs 1
python -m benchmarks.queries.large_state FOLDER median --share 0.047 --workers 4
```

Workers of 512 MB, with no samples or rollups, against DuckDB with a thread for each and no limit on
memory. These are from a quiet 32-core AMD EPYC, on three fresh clusters. Every answer matched
DuckDB's and no worker was lost. A worker's peak is the PSS of all its processes. This release checks
the state that it reads back, and the first query [takes about 8% longer](#030-against-020) on 64 chunks.

| Query | Chunks | Workers | Seconds | DuckDB | A worker's peak |
| --- | --- | --- | --- | --- | --- |
| Top campaigns by distinct users | 512 | 16 | 9.3, 9.3, 9.6 | 8.0, 8.3, 7.7 | 378 to 400 MB |
| The same | 51 | 16 | 1.2, 1.2, 1.2 | 0.8, 0.8, 0.8 | 176 MB |
| `reach`, of the reference queries | 512 | 16 | 1.9 to 2.3 | 1.1 to 1.4 | 139 MB |
| A median of floats by region | 24 | 4 | 1.0 to 1.3 | 0.5 to 0.6 | 337 to 367 MB |

With 51 chunks a worker never fills its buffers. On 6 workers of a busy host, ten times the pairs
took the peak from 281 MB to 440. It levels off once they are full: 102 chunks on 3 workers took 409.
`benchmarks/queries/groups.py` times answers of up to 50 million rows.

## A busy pool

These use three coordinators and throttled workers in the four standard classes, on one machine. Like the
ranking below, they were taken before the layout existed.

### Bad neighbours

```sh
python -m benchmarks.load.neighbours logs cluster --workers 8 --throttle --jobs 50 --rate 1
```

50 drill-downs on 128 chunks with rollups, one run each, on a 32-core machine that had other work.
One more user keeps `count(DISTINCT user_id)` by campaign running, or 100 drill-downs. The figures
are the others' p95 seconds to ready. For each kind, that is the slowest job.

| Kind | Jobs | Calm | Limit: a quarter + 0.2 more | Heavy query | Flood |
| --- | --- | --- | --- | --- | --- |
| plain | 12 | 2.18 | 2.93 | 2.27 | **3.69** |
| entity | 7 | 0.19 | 0.44 | 0.11 | 0.18 |
| many-groups | 12 | 0.16 | 0.40 | 0.13 | 0.15 |
| extreme | 3 | 0.11 | 0.34 | 0.11 | 0.14 |
| distinct | 16 | 26.2 | 33.0 | 32.8 | 31.3 |
| all | 50 | 7.41 | 9.46 | 4.47 | 6.14 |

The figure in bold misses the limit. The calm run came first, so later ones may have had more rollups.

### Steady traffic, and a burst

Both are on 512 chunks, with rollups chosen from other drill-downs. They were made and played by
another generator than `foresum bench load`. Both miss their aims: see [why](busy-pool.md).

| Load | Figure | Aim |
| --- | --- | --- |
| 150 jobs of all kinds, one every 2 s, 26 throttled workers; one run on a machine with other work | Ready at p50 0.30 s and p95 5.5 s; all exact | p95 3 s |
| 600 jobs at once, none distinct or wide, 32 unthrottled workers; three runs on a quiet machine, answers unchecked | All exact in 31 s (28 to 33); ready at p95 23 s. Another trial took 37 s (34 to 41) | An eighth of DuckDB's time: about 29 s, going by 77 s for 200 such jobs in turn |

## Ranking

```sh
python -m benchmarks.latency.ranking logs scratch ranking.png 500
```

![The share of jobs that are ready against the share of chunks scanned, in each order](../design/estimates/ranking.png)

This plays each job in one process, so its counts do not depend on the machine. Of 500 drill-downs on
512 chunks, 396 ask for sums, counts and means. Rollups leave 97 of those, and 72 of them are not
ready from samples alone. Chunks scanned at ready, for those 72:

| Rollups | Order | Geometric mean | Of all that the summaries leave | Geometric mean for 14 jobs |
| --- | --- | --- | --- | --- |
| Off | Random | 74.7 | 88% | 41.3 |
| Off | Significance | 59.5 | 78% | 14.6 |
| On | Random | 55.7 | 86% | 9.1 |
| On | Significance | 44.7 | 75% | 3.4 |

Ranking scans 1.25 times fewer chunks than random order, with rollups off or on. For 46 of the jobs no
order helps, as they are ready only when exact. For the 14 that some variant makes ready by half way,
it is 2.8 and 2.7 times fewer. With rollups on, these jobs have only [covers](../../docs/internals/rollups.md#covers).

None is counted as one chunk. This is one seed of samples and one random order a job. The rollups were
built beforehand for 600 jobs of a similar traffic, and not for the script's own.

The chart and the table predate the layout. Code with the layout has had a smaller run, of 300 drill-downs on 112 chunks.
The 38 that needed scans were ready after 21.8 chunks in
significance order and 30.2 in random order, with rollups off or on. The script always ranks, whereas a real job that
the layout serves is ranked only if its exact read is dear.

## Many machines

These ran with [the scale scripts](../../benchmarks/README.md#many-machines) on AMD EPYC virtual machines, over TLS, with
three coordinators of eight cores and four planners each. Each worker had one core and 4 GB, was throttled to one of
the four standard classes, and held its share of two copies of the reference table. The network ran through tunnels
that use the machines' own cores, and processors' speeds varied.

Reuse was off. Each load ran once, on a seed of traffic that the table had not seen, and both sizes played the same
seeds. Some changes to layouts and reduces came after the run on 100, from its slowest jobs, and a few after both:
[the journal](many-machines.md#100-and-560-machines-unattended) has the commits.

| | 100 machines | 560 machines | Aim |
| --- | --- | --- | --- |
| Table | 2,000 chunks, 130 GB | 11,200 chunks, 723 GB | |
| Adding it, s | 20 | 36 | |
| Then until a first job is ready, s | 2.4 | 4.4 | |
| Until all synopses are stored, under 240 warm-up jobs, s | 305 | 438 | |
| Chunks scanned a second, by one job with no synopses | 1,242 to 1,542 | **2,613 to 4,261** | 5 times as many |
| Ten million groups from 32 chunks, exact, s | 5.5 | 6.7 | |

Times below are seconds to ready, and those in bold miss their aim. A job that was never ready counts as the slowest.
In the last load, 5% of the workers were killed and one coordinator was cut off, for 45 s.

| 100 machines | A job every 2 s | Two a second | 600 at once | Two a second, with faults |
| --- | --- | --- | --- | --- |
| Jobs | 100 | 240 | 600 | 240 |
| p50 | 0.21 | 0.53 | **5.0** | 0.52 |
| p95 | **3.4** | **5.2** | **41** | **12.9** |
| Aim | p95 1.5 | p95 3 | p50 3, p95 29 | twice that with none |
| p95 of plain jobs | 0.9 | 1.5 | 15 | 1.1 |
| of entity jobs | 1.1 | 4.0 | 36 | 13 |
| of many-groups jobs | 1.8 | 4.9 | 45 | 12 |
| of extreme jobs | **over 60** | 17 | 47 | 1.4 |
| of distinct jobs | 5.1 | 14 | 58 | 22 |
| of wide jobs | none | none | 69 | 47 |
| of jobs that read only rollups | 0.4 | 0.9 | 4.6 | 1.6 |
| Jobs that read only rollups, the layout at most, and some files | 34, 45, 19 | 102, 38, 81 | 230, 45, 261 | 107, 41, 85 |
| Exact before they were cancelled, at 60, 60, 120 and 90 s | 99 | 237 | 598 | 229 |
| Exact answers held against DuckDB's | 91 | 37 | 69 | 127 |
| Bounds that held at ready | 234 of 253 | 759 of 789 | 3,505 of 3,569 | 1,406 of 1,457 |

600 plain jobs at once had a p95 of **1.6** to submit and **7.7** to ready. The aims are 1 and 3.

| 560 machines | A job every 2 s | Two a second | 600 at once | Two a second, with faults |
| --- | --- | --- | --- | --- |
| p50 | 0.49 | 1.05 | **14** | 1.4 |
| p95 | **3.4** | 15.8 | **59** | **71** |
| Aim | p95 3, and 14 for a kind | | p50 3, p95 29 | twice that with none |
| p95 of plain jobs | 0.8 | 3.0 | 35 | 11 |
| of entity jobs | 2.1 | 18 | 57 | 40 |
| of many-groups jobs | 4.0 | 16 | 56 | over 75 |
| of extreme jobs | **20** | 23 | 62 | 23 |
| of distinct jobs | 3.5 | 19 | 89 | over 75 |
| of wide jobs | none | none | over 120 | over 75 |
| of jobs that read only rollups | **2.1** | 13 | 26 | 6.2 |
| Jobs that read only rollups, the layout at most, and some files | 34, 52, 12 | 101, 51, 69 | 209, 16, 309 | 93, 25, 110 |
| Exact before they were cancelled, at 60, 60, 120 and 75 s | 100 | 227 | 545 | 211 |
| Never ready by then, or refused | 0 | 0 | 3 | 11 |
| Exact answers held against DuckDB's | 91 | 36 | 65 | 123 |
| Bounds that held at ready | 287 of 301 | 1,084 of 1,114 | 3,561 of 3,638 | 745 of 758 |

Every answer that was checked matched. The right answers were worked out beforehand for about 300 of the queries,
leaving out those with millions of ids or pairs. The jobs that the rows on access omit were pruned whole, or refused.

After a minute at 20 jobs a second on 560 machines, 227 of 1,200 had been refused and all three coordinators
had stayed fit. But jobs that came 30 s later had a p50 of 1.2 and a p95 of **15.5**, as the flood's scans were still running.
One machine was lost during that flood, for an unknown reason. Apart from it and the faults, no worker was
seen to die or was called silent. At most 79 MB a second went into any coordinator.

| Size | What limits it |
| --- | --- |
| 100 | Shuffles of distinct values and of millions of groups, and in a burst the coordinators' cores. |
| 560 | The same. A shuffle of a billion rows coincided with waits of 20 s for rollups. A job's fixed cost is over twice that on 100. Under faults, a job that needs a chunk whose two holders were both killed waits for them. |

## A table that grows

```sh
python -m benchmarks.load.growing FOLDER --files 20000 --runs refresh dashboard
python -m benchmarks.load.growing FOLDER --files 2000 --runs refresh
```

The table is 1 GB of the ad log, with one coordinator and four workers. The two sizes ran side by
side, three times. Each figure is the median (and range) of those runs, in seconds.

| | 2,000 files | 20,000 files | Ratio in each run | Aim |
| --- | --- | --- | --- | --- |
| Adding the table, and its first build | 22.3 (17.5–22.7) | 36.4 (32.4–37.8) | 1.6 to 1.9 | 2 |
| A refresh that takes one file | 0.074 (0.069–0.080) | 0.082 (0.082–0.091) | 1.1 to 1.2 | |
| That, and then an exact count of all rows | 0.14 (0.12–0.14) | 0.15 (0.14–0.17) | 1.1 to 1.2 | 2 |
| The slowest of those 36 counts | 0.25 | 0.46 | | 1 s |

A dashboard of twenty drill-downs on the 20,000 files took 29 to 33 s at first, and 0.25 s (0.23–0.25)
unchanged. After a new file it took 0.72 s (0.65–0.73). That is 2.7 to 3.1 times as long, and misses the
aim of 2.

```sh
python -m benchmarks.load.growing FOLDER --runs versions growing
python -m benchmarks.load.growing OTHER_FOLDER --runs still
```

Here the 20,000 files gain one a second for ten minutes, and lose their oldest day in the ninth, under
120 drill-downs. A still table got the same jobs at the same times. Three such pairs ran at once, each cluster
on five cores of its own.

| | Still | Growing | Aim |
| --- | --- | --- | --- |
| p50 to ready, s | 0.47, 0.53, 0.54 | 0.60, 0.67, 0.63 | |
| p95 to ready, s | 11.7, 11.7, 12.4 | 13.8, 13.1, 13.6 | Within 25%. It is 10 to 17%. |
| Jobs that failed; that [started again](../../docs/guide/tables.md#following-the-source) | 0; 0 | 0; 0 | None fails |
| Packs, at most, as read every two minutes | 99 MB | 151 MB | 160 MB, twice the budget of samples and rollups |
| The coordinator's memory at two minutes | 2.4 to 2.5 GB | 2.6 to 2.8 GB | |
| At the end | 2.5 to 2.7 GB | **3.1 to 3.3 GB** | Level |

The coordinator's memory was still rising at the end, so ten minutes do not show that it levels off.
On a busy machine [the gap in p95 was wider](../design/synopses/growing-traffic.md#the-long-runs).

The slowest jobs scan all 20,000 files, at over a millisecond each. A version, with its synopses,
adds 0.19 MB to a coordinator, where the aim is 1. Every twentieth answer, and each of a job that
started again, was checked against DuckDB over the files that it lists.

## Interfaces

```sh
foresum generate logs --chunks 40 --rows 250000
python -m benchmarks.latency.interfaces logs
```

These were last measured on 0.1.0, with three coordinators and four workers over loopback. The figures
are medians from a shared 32-core AMD EPYC, whose load average fell from 36 to 24 during the run. The
small answer has four rows and the large one 10 million.

"Added" is the time from asking until the first ready snapshot's first rows are shown, less the time
to compute it. So it includes committing the snapshot, and for the web page the paint, in Chromium
with no GPU. The target is 50 ms.

| Way in | Small: ready | Added | Large: ready | Added |
| --- | --- | --- | --- | --- |
| Python | 31 ms | 16 ms | 1.23 s | 24 ms |
| HTTP | 27 ms | 14 ms | 1.28 s | 24 ms |
| The command, start-up aside | 35 ms | 21 ms | 1.31 s | 30 ms |
| The web page | 43 ms | 29 ms | 1.35 s | 38 ms |

`foresum --help` takes 81 ms, against a target of 200.

Downloads of the large answer are in MB/s of its 322 MB in Arrow's form, and the target is 200. The
file itself is about 100 MB as Parquet, 240 as CSV and 550 as JSON.

| Way in | Arrow | Parquet | CSV | JSON |
| --- | --- | --- | --- | --- |
| Python | 1,691 | | | |
| HTTP | 655 | 340 | 737 | 407 |
| The command, with start-up | 473 | 352 | 479 | 281 |
| The web page, to disk | | 320 | 362 | |

The targets need idle cores. In three runs at load averages of 49 to 79, the median added was up to
49 ms in Python, 51 over HTTP, 59 in the command and 75 on the page. CSV and JSON, which are written
on four threads, fell as low as 136 and 99 MB/s.

### The Postgres protocol

```sh
python -m benchmarks.latency.postgres FOLDER
```

A small answer takes no longer than by the Python client, against a target of 10 ms more. Ten million rows of
four columns stream as text at 285 to 312 MB/s without TLS, against a target of 100. At a load average of 44, the
medians were 52 ms against Python's 55, and the three streams ran at 155 to 206 MB/s.

## Access and the audit log

Column grants, token checks and the audit log add one or two milliseconds to a small job. The target is at most two.

```sh
foresum generate logs --chunks 32 --rows 20000 --users 40000
python -m benchmarks.latency.fixed_cost FOLDER --data logs --tls --pruned --workers 2 --gateways 1 --clients 4
python -m experiments.jobs.fixed_cost_paired OLD NEW logs --jobs 600
```

The machine was shared, at load averages of 16 to 70. The code with these features also has a few
other changes. The paired runs give each job to both clusters in turn, and take the median of the differences.

| Time to ready, in each of three runs | Without them | With them | Added |
| --- | --- | --- | --- |
| One at a time, median, in ms | 53.1, 49.5, 46.4 | 53.5, 50.6, 46.4 | 0.4, 1.1, 0.0 |
| Paired, with three coordinators | 56.2, 44.1, 64.8 | 58.6, 45.7, 66.0 | 1.0, 1.8, 2.2 |
| Paired, with one | 43.8, 40.8, 59.2 | 45.3, 41.4, 61.6 | 1.6, 1.2, 0.8 |
| 600 at once, p95, in s | 2.4, 2.4, 3.1 | 3.8, 4.0, 1.9 | |

A crowd's time followed the machine's load. In eight more rounds each, the p95 ranged from 2.3 to 7.7 s without them
and from 1.9 to 5.5 s with them, with medians of 2.9 and 2.8 s.

On a busy cluster of three, a revoked token's streams and long polls ended within 0.09 s, and its Postgres sessions
within 1.02 s, in each of ten rounds: `python -m experiments.access.revocation_delay logs`.

## 0.4.0 on 100 machines

This pool had 2,000 chunks and 3.0 billion rows, and three planners on each coordinator. Each load ran on two unseen seeds of
traffic, and every job became exact. All 76 exact answers that were checked matched DuckDB's, and 2,822 of 2,942 bounds held.
[The journal](shards-on-100-machines.md) has the earlier, slower runs, and says what limits it.

| Seconds | One seed | The other | Aim |
| --- | --- | --- | --- |
| From the add until samples are stored, and until everything is | **50**, **190** | | 30, 120 |
| To ready at two jobs a second: p50, p95 | 0.12, 0.66 | 0.12, 0.78 | p95 1 |
| For 600 at once: p50, p95, and until all are exact | **3.6**, **20**, **64** | **2.8**, 14, 30 | 2, 15, 60 |
| For 600 plain jobs at once: p95 | **2.9** | **2.6** | 2 |

Another 100 machines, whose coordinators had four cores, held 2.9 billion impressions with their clicks and conversions. Their synopses
took 13 minutes to build. Each query ran alone three times, and once until it was exact. Those answers matched DuckDB's, and 65 of their 69 bounds held.

| Seconds | A funnel | A retention table | A click rate by country | Aim |
| --- | --- | --- | --- | --- |
| To ready at ±2% | 1.1 to 1.7 | 1.3 to 2.2 | 1.5 to 2.0 | 3, and a tenth of the exact time |
| To exact | 91 | 175 | 61 | |

## 0.4.0 against earlier releases

```sh
foresum generate logs --chunks 64 --rows 1500000
python -m benchmarks.latency.releases logs FIRST_VERSION RELEASE_0_3_0 . --seed 812
```

The three versions took turns, on each of three seeds. Each started three coordinators and 32 workers, learnt from 150
drill-downs, and then ran 100 others in turn. Each cell has the three seeds' figures.

| | The first working version (`ea04947`) | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| To ready, geometric mean, ms | 149, 155, 179 | 63, 55, 59 | 73, 47, 55 |
| To ready, p95 | 355, 385, 466 | 154, 143, 211 | 145, 101, 166 |
| To exact, geometric mean | 162, 169, 191 | 64, 56, 64 | 73, 48, 55 |
| To exact, p95 | 404, 410, 543 | 221, 182, 419 | 157, 101, 166 |
| The first build, s | 6.8, 8.6, 6.2 | 16.7, 16.5, 13.2 | 32.0, 14.2, 14.6 |
| Answers that matched DuckDB's | 300 of 300 | 300 | 300 |

On the first seed, 0.4.0 was slower than 0.3.0. In that round the machine's cores waited 111 s for their host, against 15 and 11 in the others.

## What 0.4.0's shards save

```sh
OLD/.venv/bin/python -m benchmarks.latency.misses run DATA --schema ads --seed 411 > old.jsonl
python -m benchmarks.latency.misses run DATA --schema ads --seed 411 > new.jsonl
python -m benchmarks.latency.misses compare old.jsonl new.jsonl
```

Ten throttled workers play 150 drill-downs in turn, over 32 chunks. Cost is machine time at the classes' prices. The two releases
took turns on three seeds of traffic for each schema. All 900 answers of each matched DuckDB's.

| Mean (and range of the seeds), as a share of 0.3.0's | Ads | Parcels | Aim |
| --- | --- | --- | --- |
| The jobs that 0.3.0's rollups miss, 207 and 255 of 450: cost to be ready | **0.58** (0.52 to 0.61) | **0.35** (0.25 to 0.50) | 0.1 |
| Their cost to be exact | **0.47** (0.34 to 0.54) | **0.35** (0.24 to 0.47) | 0.25 |
| The same, for distinct counts alone | 0.33 | 0.16 | |
| Their time to be exact | 0.47 | 0.41 | |
| The other jobs: cost to be exact | 0.87 | 1.20 (1.06 to 1.32) | |
| Their time to be exact | 0.76 | 0.94 | |

The throttle's charge for bytes limits the gain. On one seed, that charge alone was 0.22 and 0.13 of 0.3.0's cost to be exact.
On parcels, extremes and quantiles cost 1.3 times what they did. [The journal](what-misses-cost.md) breaks the cost down.

## 0.4.0 on 168 million rows

Each run had a new cluster of 32 workers, and other seeds than the manual's present figures, so the two cannot be compared. One drill-down at a time took 66, 56 and 54 ms, against ClickHouse's
27, 29 and 22, and DuckDB's 99 in all. 600 at once were all exact in 6.0 to 10.7 s over ten rounds, with a p95 to ready of 4.8 to 7.2. That was 0.31 to 0.64 of ClickHouse's time.
The first synopses took 22 to 23 s to build, and 91 to 96% of the files' bytes.

## The rest of 0.4.0's figures

### Many machines

These ran with [the scale scripts](../../benchmarks/README.md#many-machines), over TLS. Each worker had a virtual machine with one core and
4 GB, was throttled to one of the four standard classes, and kept its files on its own disk. The table had 20 chunks for
each worker, in two copies. Three coordinators had eight cores each. The machines' traffic went through tunnels that used their own cores, and
their speeds differed by up to a factor of two.

#### 500 machines

The aims were set for 1,000 machines and 20,000 chunks. **No pool of that size could be had, so none of them is shown at its
full size.** This pool had 496 workers, 10,000 chunks, 15 billion rows and 646 GB. Thirteen of its machines failed by
themselves in an hour and a quarter. Each coordinator had four planners, and `follows_traffic` was off, so that the
synopses would be chosen again only on request.

Each load ran once. The figures are from the code of a few commits before the release, and
[the journal](thousand-machines.md) has the commits and the other runs. In all the runs, 421 exact answers to 197
queries were checked against DuckDB's, and all matched. 96.3% of 19,215 bounds held at ready.

| Load | Jobs | Seconds to ready: p50, p95 | Outcome |
| --- | --- | --- | --- |
| Two jobs a second | 240 | 0.22, 1.4 | All exact, the slowest in 15 s. |
| 600 at once | 600 | **4.6, 29** | All exact within 52 s, though three machines failed meanwhile. |
| 600 `plain` jobs at once | 600 | 2.5, 6.0 | All exact within 12 s. |
| 12 a second, for a minute | 720 | 0.44, 19 | All exact within 80 s. |
| 18 a second, for a minute | 1,080 | 0.38, 15 | One was not ready in 120 s. |
| 24 a second, for a minute | 1,440 | 0.46, 21 | 10 were refused, and 69 more were not exact in 50 s. |

The pool's capacity is about 11 to 15 jobs a second, depending on the mix. That is its throttled machine time divided by the mean
cost of an exact answer, in the loads of up to 18 a second. No load of one minute took p95 past 29 s, but a longer one above that rate would build a
queue. The jobs that read shards are about three in ten, and over 90% of the cost.

The same limit sets the p95 of 600 at once, since making them all ready takes 20 s of the whole pool. Their median is set by
submits, which take up to 3 s, and by reads of rollups that queue on the fast workers.

| Other work | Figure | Aim |
| --- | --- | --- |
| A scan with no synopses, in eight runs | **3,000 to 4,600** chunks a second, about 2.7 times the rate on 100 machines | 8 times on 1,000, so 4 here |
| The top 100 of about ten million groups from 32 chunks, exact | 2.4 and 1.3 s | 4 s |
| A join of 600 million rows to 180 million, and a sessionization of 600 million, together | 28 and 29 s | Right |
| Two drill-downs a second beside those two | p95 of 1.1 s, against 1.2 without them | No slower |
| Adding the table; then its samples; then all its first synopses | 26 s; 58 s; 396 s | |
| Choosing and building the synopses again, after 300 jobs | 249 s | |

The scan has counted nine chunks in ten after 1.9 s, and then waits up to 1.1 s for the slowest cells. One group in 61 of the
join and of the sessionization was checked.

In the test of faults, 24 of 483 workers and one coordinator were cut off at the same moment, under two jobs a second. All
300 jobs became exact. Their p95 was **3.3 s**, or 2.3 times the calm figure, and submits took up to 5 s during the repair. All
425 shards had two copies again after 38 s, and all 1,024 files after 64 s.

Those workers were chosen so that no file lost both its copies. A random 5% at once would take about one file in 400, so
set [`copies`](../../docs/operations/disks.md) higher if you must survive that. An earlier test did lose four files and a shard. Then 35 of 240
jobs were not exact in 45 s, since jobs that needed the shard read the files, and waited for the lost ones by name.

### Joins and windows

```sh
tpchgen-cli parquet -s 10 --parts 32 --output-dir tpch
python -m benchmarks.queries.suite tpch queries.sql --workers 16 --lookup-mb 1 --runs 1
```

The queries' texts are not in this repository. Put them in a file, each ending in a semicolon and a new line. The script adds
each file or folder as a table, waits for its synopses, and compares names, types, rows and order with DuckDB's. Doubles must
agree to seven digits.

The first row below is 30 everyday queries, such as click rates, attribution, funnels and sessions. They read impressions,
bids, clicks and conversions from a separate generator, with 192 files of each and 77 million impressions. Each run had its own
seed of data. Both rows have 16 workers, and `lookup_mb` at 1, so that all but the tiniest tables count as large.

| Time over DuckDB's, in three runs | Right | Geometric mean | The worst query | Aim |
| --- | --- | --- | --- | --- |
| Four linked logs | 30 of 30 | 1.35, 1.29, 1.47 | 3.2, 2.8, 3.0 | 1.5, and none over 4 |
| TPC-H at scale 10 | 22 of 22 | 1.77, 1.78, 1.77 | 3.9, 4.6, 4.3 | 2 |

Without queries 1 and 6, which join nothing, TPC-H takes 2.1 to 2.2 times. Workers on one machine read each other's pieces in
place, so a pool of separate machines pays more for a shuffle. All 99 queries of TPC-DS at scale 1 gave DuckDB's answers in one
untimed run.

On one worker with `--memory-mb 512`, going from 16 to 160 million rows takes 10.6 to 11.6 times the CPU for a join, and 10.4 to
10.6 times for sessions. The aim is 12. All of that worker's processes together peaked at 590 to 680 MB. The command is
`python -m benchmarks.queries.exchange jobs --workers 1 --rows N`, run twice at the smaller size and once at the larger.

#### Early answers over joins

At ±2%, three of the 30 queries were ready in a third of their exact time in each run, and 87 of 89 bounds held at ready.
A funnel was ready in 1.0 to 1.2 s, and exact in 3.2 to 3.9.

At ±10%, 13, 12 and **11** were, on three other seeds. The aim is 12. Sessions and retention lie on the line, and their early answers delay their exact ones by 20 to 35%. There 1,629 of 1,672 bounds
held, and the exact answers took 1.49 to 1.55 times DuckDB's time. The machine's other 16 cores had work during part of those runs.

### Writing results

```sh
foresum generate logs --chunks 160 --rows 1500000
python -m benchmarks.storage.unload logs scratch --workers 16
```

`COPY ... TO` writes 240 million rows as 8.7 GB of Parquet. Each output's count and sum of row hashes matched the source's.

| Seconds, in three runs | |
| --- | --- |
| Foresum | 10.6, 11.3, 9.0 |
| DuckDB | 11.3, 10.4, 9.4 |
| Foresum, with two workers and the job's coordinator killed | 21.5, 23.1, 19.4 |
