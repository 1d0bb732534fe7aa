# Figures of single components

These figures stood on the manual's pages about each component. They were taken on 0.2.0, 0.3.0 or the code that led to 0.4.0, and were not taken
again for that release. They moved here so that [docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) is the one place for current figures. Each still has its
command and its hardware.

## Adding and following tables

On 32 cores of an AMD EPYC that other work shared, with files in the page cache. Timed around
`add_table`, `refresh`, `wait` and `result` on a `LocalCluster`, one run each.

| 64 MB Parquet files, 8 workers | Add | Refresh, with no change |
| --- | --- | --- |
| 512 | 0.5 s | 0.1 s |
| 20,000 (links to those 512) | 13 s | 1.3 s |

Copies on workers' disks are read whole: 40 of those files on each of two workers took 2.8 to 4.2 s to
add, in three runs. Listing a joined table's one file added 3 ms to the median of 60 submits.

| One file, one worker with 2 GB | Add | Sample | Exact answer by country | Peak memory |
| --- | --- | --- | --- | --- |
| Parquet with checksums, 1.9 GB | 0.4 s | 27 s | 1.4 s | 1.0 GB |
| CSV, 1.9 GB | 37 s | 47 s | 5.9 s | 1.1 GB |
| JSON Lines, 1.8 GB | 67 s | 18 s | 3.2 s | 0.7 GB |
| Parquet as a single row group, 1.6 GB | 0.4 s | Fails | 1.2 s | 2.1 GB |

The CSV file was added before its rows were checked by a second reader, which makes adding it about three times as slow.
The text files had a 64-bit id in every row when they were added, which slows JSON most.
Keep row groups under a few hundred MB. A text file cannot be split, so before it has samples it is
read whole or not at all. Files that differ in their columns or folder values are scanned
separately, at about 1 ms a file more.

Following a table of 2,000 files added at most 1.1 ms to a job's median time to ready, and one of 20,000 files added
no more than the noise (`python -m benchmarks.latency.freshness`, one run each).

## S3

| 64 chunks on 2 workers, medians | From SeaweedFS behind 50 ms | From disk |
| --- | --- | --- |
| A scan of three small columns | 2.4 s | 0.8 s |
| A scan of five, a third of the bytes | 2.8 to 3.1 s | 1.2 to 1.6 s |
| Adding the table | 1.5 s | 0.25 s |

That is `python -m benchmarks.storage.s3 FOLDER DATA --chunks 64 --workers 2` on an idle 32-core AMD EPYC.
A request costs the worker 0.4 to 1.4 ms of CPU, so a scan from S3 takes two to three times the CPU of
one from disk. Files with large row groups need fewer requests.

## Text that is copied before a scan

A scan that first writes a plain copy took 2.9 s against 0.3 s for 82 MB of CSV, and 3.4 s against 0.3 s for 74 MB of JSON, in one
run each on a busy AMD EPYC.

## The scan kernel

CPU nanoseconds a row, on one core of an idle 2.6 GHz AMD EPYC. Each is the median of three means over
100 drill-downs on two chunks, without rollups, distinct counts or groups by person.

| Table | Alone | Among 5 jobs | Among 20 | Among 100 | DuckDB 2.0.1 | ClickHouse (chdb 4.6) |
| --- | --- | --- | --- | --- | --- | --- |
| Ad log, Snappy | 10.3 | 6.0 | 4.4 | 2.9 | 20.2 | 29.1 |
| Parcels, Zstandard | 24.1 | 13.2 | 7.2 | 4.6 | 38.7 | 54.2 |

```sh
for n in 480 481; do foresum generate --chunks 512 --rows 1500000 --only $n ads; done
python -m experiments.sql.kernel_speed ads ads 100 alone shared duckdb chdb
```

For parcels, add `--schema parcels` and take chunks 500 and 501. Alone, a job that is filtered to one of
its merchants is no quicker than in DuckDB: both spend their time decompressing.

## Building samples

`python -m benchmarks.storage.build DATA --workers 30` measures a first build, with packing and warming. These
are three runs on 256 chunks of the ad log (16 GB), on an idle 32-core AMD EPYC.

| Stored | Seconds: median (range) | ns of CPU a row | On disk |
| --- | --- | --- | --- |
| Summaries and samples | 11.6 (10.4–12.1) | 683 | 2% |
| Everything | 52 (43–53) | 3,365 | 90% |

Memory does not grow with a chunk's size, but for the rows that are kept of it. A worker's largest
process peaked at 964 MB on a Parquet file of 1.7 GB with row groups of a million rows, and at 621 MB
on a CSV file of 770 MB.

On five workers, 1 GB in 20,000 files was built in about 40 s, and in 2,000 files in about 19 (`benchmarks/storage/build.py`, medians of three).

## Probes of a table with no samples

On 512 chunks of 64 MB, a count of a fifth of the rows was within 19%. A sum of skewed prices was 30% low, with an upper bound 150 times its value.

## Predicted cost

On an idle pool, the predicted cost was within a factor of two for eight or nine drill-downs in ten (`python -m benchmarks.latency.forecast`).

## Reuse

Eight queries whose windows pass a file a second took 27 s at first, and then 1.2 s at the median and
5.7 s at worst. That is `python -m benchmarks.load.growing FOLDER --runs sliding`, once, on four workers.

## Writing results

On 28 workers of one machine, 10.1 GB went to a folder in 8.4, 9.3 and 11.0 s. DuckDB took 9.1 to 11.6 s with as many threads (`python -m benchmarks.storage.unload`).

## Commits and failover

On one AMD EPYC machine with 32 cores and one disk, with other work running.

| Step | Median | p95 |
| --- | --- | --- |
| Commit to SQLite | 0.6 ms | 0.9 ms |
| Commit to etcd, three members. Catching up before a read is one too. | 1.8 ms | 2.4 ms |
| Publishing 5 kB as a blob, until another coordinator sees it | 5.0 ms | 6.2 ms |
| Storing 96 MiB of pages on a majority | 256 ms | 336 ms |

`python -m experiments.durability.durability_latency`

| Plain jobs over TLS, in three runs | Submit | Ready | CPU a job, on all coordinators |
| --- | --- | --- | --- |
| One at a time, median | 34 to 38 ms | 50 to 59 ms | 78 to 89 ms, with what an idle cluster uses |
| 600 at once, p95 | 2.7 to 3.4 s | 2.9 to 3.7 s | 54 to 62 ms |

`python -m benchmarks.latency.fixed_cost FOLDER --tls --jobs 150 --gateways 2`: three coordinators, 16 workers
and the clients on one quiet machine, and a new connection for each job. The CPU may be overstated:
[smaller runs](../design/clients/gateways.md#measured) of newer code took 43 to 49 ms a job.

| Fault on the coordinator that leads etcd | Until all its jobs had a new snapshot, in four runs |
| --- | --- |
| Killed | 2.2 to 3.0 s |
| Paused | 2.2 to 2.7 s |
| Its planners paused | 2.4 to 2.7 s |
| Cut off from everything | 2.2 to 3.4 s |
| Cut off from etcd | 2.1 to 2.7 s |
| Cut off from the others' blobs | 1.5 to 2.2 s |
| Cut off from the workers | 2.9 to 3.3 s |
| Disk full, and its etcd killed (the nine runs of ten in which jobs moved) | 2.0 to 3.2 s |

`unshare --net --mount python -m experiments.durability.durability_failover TABLE`, as root: three
coordinators over TLS, 20 jobs, 64 chunks of 100,000 rows.

With a minority of disks rolled back or emptied in every round, three members lost none of 7,782
acknowledged writes in 25 rounds, and five lost none of 5,630 in 15:
`python -m experiments.durability.durability_bad_disks 3 25 1` and `… 5 15 2`.

| Blobs of 4 kB that an empty disk lacks | Until blobs no longer hold up its start | Until it has them all |
| --- | --- | --- |
| 10,000 | 0.04 s | 1.3 s |
| 100,000 | 0.44 s | 12 s |

`python -m experiments.durability.durability_catch_up /dev/shm 10000 4000`: one run each, on a tmpfs, with idle
peers. Joining etcd comes on top. If disks are emptied one after another, faster than they fill, a
later one must copy what the earlier ones still lack before it starts.

## Flow control

Each figure is of one run of `benchmarks/load/links.py` or `benchmarks/load/collapse.py`, on a shared 32-core AMD EPYC host.

Behind 1 Gbit/s with TLS, 256 links move 116 MB/s into or out of one node. Its other calls meanwhile
take 12 ms or less at the 99th percentile, and it stays under 210 MB.

After a minute at ten times its capacity, a pool of 128 workers had lost no quorum, process or owner of a
job. It had refused 627 of 712 jobs, and 13 s later new ones were as quick as before. The jobs that it
let in were slow: 22 of the 85 were ready within 29 s.

## The simulated planner

At 3,000 workers, heartbeats take about 1% of a planner's core. With chunks of 2 GB, 3,000 workers carry about 0.05 exact answers a second in this model. At 0.1, a slice
of that pool fell steadily behind.

## Runs of the fault harness

These runs shared one machine of 32 cores, at a load average of 10 to 250. No promise was broken. The table had 32 chunks of
20,000 rows, from `--users 40000`. With 136 workers it had 256 chunks of 5,000 rows, and the run took about 50 GB.
`ALL` stands for `--statements --purges`. The first also cancels jobs at random, which can hide one that hangs.

| Options of `run --shards --waves --joins` | Faults | Jobs | Snapshots |
| --- | --- | --- | --- |
| `--cells --workers 9 --held --others --faults 40 --jobs 5 --seed 4105` | 41 | 1,542 | 2,606 |
| `ALL --restores 1 --lakes --copies --others --faults 40 --jobs 6 --seed 4107` | 41 | 628 | 1,167 |
| `--coordinators 5 --faults 36 --jobs 22 --seed 4108` | 37 | 773 | 1,509 |
| `--cells --workers 7 --purges --lakes --copies --faults 30 --jobs 10 --seed 4110` | 32 | 818 | 1,628 |

[The journal](../design/durability/fault-checks-shards-and-cells.md) says which ways those jobs went. The next runs were of 0.3.0.

| Options of `run` | Faults | Jobs | Snapshots | Cancelled | Statements | Purges | Backups | Restores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--workers 136 --others --faults 24 --seed 3301` | 26 | 1,170 | 1,686 | | | | | |
| `ALL --coordinators 1 --restores 2 --others --faults 30 --jobs 12 --seed 2801` | 33 | 555 | 1,077 | 40 | 88 | 2 | 10 | 2 |
| `ALL --restores 2 --others --held --faults 50 --jobs 12 --seed 2802` | 52 | 1,154 | 2,212 | 54 | 135 | 2 | 17 | 2 |
| `ALL --coordinators 5 --restores 1 --layout --faults 40 --jobs 12 --seed 2803` | 42 | 2,662 | 4,155 | 38 | 210 | 2 | 10 | 1 |
| `ALL --restores 1 --faults 70 --jobs 2 --seed 2804` | 71 | 1,592 | 2,147 | 46 | 450 | 3 | 17 | 1 |

With 136 workers, groups were on by default, and 102 jobs' logs told of grants through them. Its 325 row queries and joins were
right too. Only one of its faults began with 20 jobs or more running. In all five runs, 215 jobs were reduced on the workers.

With 0.2.0, in `peak`, snapshots stopped for 2.5 to 3.5 s at a fault, and for 3.0 s with none. In `overload`, 1,301 of the
flood's 1,746 jobs were refused, and the cluster recovered in 24 s, against a limit of 30.

[The journal](../design/durability/fault-checks.md) lists every run, failed ones too. It also has the figures of `failover`,
`straggler` and 80 workers, which are of earlier releases.

## A job's fixed cost

This section and those after it are of 0.4.0, by [the manual's method](../../docs/reference/benchmarks.md).

```sh
foresum generate tiny --chunks 200 --rows 600
python -m benchmarks.latency.job_cost cluster tiny --small-chunks --workers 8 --runs alone alone alone
```

The same 100 drill-downs run in turn three times, with three coordinators and TLS. The figures are milliseconds of CPU a job,
in all of the coordinators' processes, less what the idle cluster uses. This script does not check answers.

| Chunks | Jobs that rollups answer | Jobs that use no rollup |
| --- | --- | --- |
| 200 | **44, 51, 48** | 58, 53, 53 |
| 11,088 | **52, 56, 51** | **67, 71, 63** |
| Aim | 30 | 60 |

On the larger table, etcd takes about 20 ms of each figure, and the planners' executors 14 to 22. Three more runs, of two passes each on a
busier host, gave **42 to 69** with rollups and **50 to 78** without. A job's commits, requests and binding [take 27 to 31 ms](../design/jobs/fixed-cost-floor.md) before any planning.

## Interfaces

```sh
foresum generate logs --chunks 40 --rows 250000
python -m benchmarks.latency.interfaces logs
```

Three coordinators and four workers answer over loopback. The small answer has four rows, and the large one 10 million. Each cell
has the medians of two runs, in milliseconds. This script does not check answers.

*Added* is the time until the first ready snapshot's first rows are shown, less the time to compute it. It includes the
snapshot's commit and, for the page, the paint in Chromium with no GPU. The aim is 50.

| Way in | Small: ready | Added | Large: ready | Added |
| --- | --- | --- | --- | --- |
| Python | 27, 26 | 8, 8 | 1,098, 1,214 | 39, 32 |
| HTTP | 26, 25 | 8, 8 | 1,020, 1,103 | **60, 77** |
| The command, start-up aside | 31, 29 | 12, 12 | 1,524, 1,194 | **53, 61** |
| The web page | 48, 52 | 26, 30 | 1,251, 1,243 | **106, 106** |

`foresum --help` takes 104 and 127 ms, against an aim of 200.

Downloads of the large answer are in MB/s of its 322 MB in Arrow's form. The aim is 200.

| Way in | Arrow | Parquet | CSV | JSON |
| --- | --- | --- | --- | --- |
| Python | 2,093, 2,157 | | | |
| HTTP | 419, 400 | 312, 249 | 479, 420 | 370, 297 |
| The command, with start-up | 383, 360 | 270, 255 | 326, 298 | 203, **195** |
| The web page, to disk | | **194**, 201 | **195**, 210 | |

## What significance is worth

```sh
python -m benchmarks.latency.early logs --workers 20 --seed 93
```

Twenty throttled workers played 200 drill-downs in turn over 112 chunks, in one run. Rollups missed 60, and only six of those were
ready before they were exact, all distinct counts. Of the four jobs that took over a second, **two** were ready in a third of
their time, where the aim is two thirds. 635 of 660 bounds held, against the same jobs' exact answers.

The six ran again with `order="random"`, which counts no heavy key first and takes all machines to be alike.

| Mean of the six | Seconds to ready | Cost to ready, in millionths | Seconds to exact | Cost to exact |
| --- | --- | --- | --- | --- |
| By significance | 0.25 | 761 | 1.01 | 3,677 |
| In random order | 0.74 | 765 | 1.32 | 3,339 |

So significance buys time, and saves no money.

## Predicting cost

```sh
foresum generate logs --chunks 26 --rows 1500000
python -m benchmarks.latency.forecast logs --workers 16 --seed 701
```

On an idle pool, `EXPLAIN`'s cost was within a factor of two for 91, 94 and 96% of three hundreds of drill-downs. The aim is 90%.
Its times were that near for 93 to 96%. On a machine that was busy with other work, the cost was that near for only 67 to 78%.

## Machines that come and go

`python -m benchmarks.load.churn FOLDER --own-disks` replaces all of 40 slow workers under two jobs a second. It ran on a machine
that had other work. No job failed or was wrong. [The journal](../design/synopses/shard-repair.md) has each run's method.

| Event | Figure | Aim |
| --- | --- | --- |
| Workers are replaced one at a time, or in waves | p95 to ready of 0.82 and 0.85 s, against 0.83 when calm | Twice the calm figure |
| The pool doubles, with 5 million rows a worker | 1.77, **1.68** and 1.74 times the jobs a second | 1.7 |
| The same, with 0.75 million | **1.12** and **1.03** | 1.7 |
