# Jobs share a scan by sharing a GROUP BY

The [scan kernel](scan-kernel.md) has since replaced this.

## Problem

200 jobs must take half of DuckDB's time. Sharing only the decode leaves each job its own filter
and grouping, and gives up the row groups that DuckDB would skip for a selective job.

All figures are one core's CPU time on four reference chunks, on a machine that others were using.

## Options

From `experiments/sql/shared_scans.py`:

| Way | Ten `advertiser_id = ?` | Five spans of time |
| --- | --- | --- |
| a query each | 374 ms | 856 ms |
| one query, with a FILTER for each job | 267 | 417 |
| a boolean key for each job | 266 | 257 |
| one integer key, a bit for each job | 157 | 218 |
| **the column as a key**, under one IN | 86 | |
| **the condition dropped**, where every row meets it | | 85 |

The first guess was a FILTER for each job. Each costs most of a separate scan.

The second guess was to fuse only jobs with the same keys. A cube over five small keys took 264 ms
where its five queries took 359 ms apart, which seemed not worth the code. But a cube's cost does
not grow with its jobs, and the load generator's traffic crosses five keys with a dozen slices, so
few jobs have the same shape. One cube of seven keys takes 333 ms, and serves every job whose keys
and filter columns have few values.

DuckDB drops an always-true time condition when it reads one file, but not when it reads several
(74 ms against 145 ms), nor inside a mask. So the scan asks for each file's earliest and latest
time, which come from the footer, and drops the condition itself. Lone jobs gain from that too.

## Result

Jobs from `foresum.bench.traffic` that want the same four chunks. Every answer was checked to be
the same as alone.

| Jobs | DuckDB, a query each | Foresum, each alone | Fused, with making the runs |
| --- | --- | --- | --- |
| 143 | 12,610 ms | 9,133 ms | 1,027 ms |
| 79 | 5,396 | 4,620 | 1,019 |
| 21 | 2,021 | 1,388 | 454 |
| 11 | 754 | 719 | 510 |
| 4 | 473 | 414 | 402 |

The gain is in the number of jobs. A few unlike jobs lose by a cube, so a cost model with four
constants, read off these timings, decides.

## A job alone

From `experiments/sql/scan_cost.py`: milliseconds a chunk, over eight chunks.

| Query | Foresum | DuckDB | Polars 2.2 |
| --- | --- | --- | --- |
| total_spend | 10.8 | 11.1 | 7.7 |
| spend_by_country | 17.3 | 17.7 | 23.9 |
| daily_spend | 35.9 | 38.3 | 33.9 |
| ecpm_by_format | 17.1 | 16.8 | 11.8 |
| win_rate_by_device | 24.0 | 25.4 | 27.2 |
| top_publishers | 20.8 | 19.8 | 24.1 |
| ctr_by_format | 12.3 | 12.2 | 10.0 |
| conversion_value | 9.7 | 9.1 | 14.6 |
| one_advertiser | 2.6 | 3.0 | 2.6 |
| advertiser_tv_spend | 8.6 | 9.2 | 5.2 |
| fraud_spend | 4.5 | 4.7 | 3.4 |
| premium_auctions | 6.4 | 1.6 | 5.6 |
| slow_auctions | 5.4 | 5.7 | 4.2 |
| top_users | 63.4 | 54.0 | 51.1 |
| spend_by_user | 191.8 | 167.7 | 127.7 |
| reach | 21.5 | 20.8 | 13.1 |

`premium_auctions` is four times slower on purpose: DuckDB's default skips row groups by footers
that omit NaN, and so can miss rows. The two wide queries take this path only for a worker's first
batch; see `large-state.md`.

Polars wins most of these, by up to 1.7 times, and loses four. That does not pay for a second
engine whose every expression would have to be shown to agree with DuckDB's.
