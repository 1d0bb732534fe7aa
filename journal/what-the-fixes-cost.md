# What the fixes cost

Release 0.3.0 is all fixes, and each was kept whatever it cost. This compares it with 0.2.0 (a6e9d82), as it stood at
a53f521. The fixes that came after that commit are not timed here.

The usual drill-down takes as long as it did. A sum of floats over a union takes 20% longer, a small query with `WITH`
4 ms longer, and a large distinct count 8% longer, or 29% in its worst run. Adding a CSV file takes two to four times as long.

## Method

A virtual machine with 32 AMD EPYC cores and 125 GB ran nothing else, though its host had other tenants. The two commits
took turns, three runs each and the old one first, with no untimed run at this size. Each run started a new `LocalCluster`
of three coordinators (etcd 3.4.23) and 32 workers, and then ran:

```sh
foresum generate logs --chunks 64 --rows 1500000   # once: 4.3 GB
foresum bench load --url URL --data logs --workers 32 --warm 150 --in-turn --jobs 80
```

That is an eighth of the [reference table](../docs/benchmarks.md), with half of its warm-up, so that all six runs took ten
minutes. A job's fixed cost weighs more at this size, and scans and shuffles less. Every run plays the same 80 jobs. In each,
all answers matched DuckDB's, and 214 of 221 bounds held at ready.

On the same cluster the files were then added as `a` and `b`, with no samples or rollups. Each of these was run once
untimed, and then the median was taken, to the exact answer with `reuse=False`. Their answers were not checked.

| Name | Times | What |
| --- | --- | --- |
| Scan | 5 | `SELECT country, sum(price_micros), count(*) FROM a GROUP BY 1` |
| Distinct | 3 | `SELECT campaign_id, count(DISTINCT user_id) n FROM a GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10` |
| Union | 3 | `SELECT region, sum(bid_cpm) FROM (FROM a UNION ALL FROM b) GROUP BY 1` |
| Tiny | 30 | `SELECT count(*) FROM a WHERE region = 'none'` |
| Tiny, with a CTE | 30 | The same, over `WITH u AS (FROM a)` |
| Upload | 30 | `db.upload` of 100 integers, under a new name |

## Every run

Times are milliseconds unless said, in the order of the runs. The ratio is of the medians, and is in bold where all three new
runs were slower than all three old ones. Three runs cannot settle a difference of a few percent. The host was busiest in the
first run of 0.2.0, whose CPUs waited 54 s for it, against 13 to 22 s in the others.

| Figure | 0.2.0 | a53f521 | Ratio |
| --- | --- | --- | --- |
| Drill-downs to ready, geometric mean | 62.9, 64.1, 59.0 | 62.1, 61.6, 63.9 | 0.99 |
| To exact | 66.5, 67.7, 62.2 | 66.0, 65.5, 67.8 | 0.99 |
| To ready, p95 | 186, 514, 178 | 188, 198, 200 | 1.06 |
| To exact, p95 | 335, 589, 310 | 357, 378, 364 | 1.09 |
| 13 plain jobs to ready, geometric mean | 45.0, 54.0, 42.4 | 43.5, 47.4, 45.1 | 1.00 |
| 35 entity jobs | 55.7, 55.1, 50.3 | 55.9, 52.7, 55.2 | 1.00 |
| 6 many-groups jobs | 58.7, 57.8, 56.9 | 59.0, 52.5, 58.7 | 1.02 |
| 17 extreme jobs | 66.5, 64.6, 66.9 | 66.7, 69.7, 74.3 | 1.05 |
| The slowest of those | 186, 178, 178 | 217, 198, 273 | **1.22** |
| 2 wide jobs | 69.0, 57.6, 59.5 | 57.5, 55.1, 56.5 | 0.95 |
| 7 distinct jobs | 196, 210, 184 | 185, 193, 196 | 0.98 |
| Those to exact | 367, 391, 336 | 370, 387, 387 | 1.05 |
| The slowest of those, to exact | 1,708, 1,471, 1,491 | 1,643, 1,705, 1,774 | 1.14 |
| DuckDB on all 80, s | 7.04, 6.31, 6.71 | 6.37, 6.37, 6.44 | 0.95 |
| Adding the table | 229, 245, 219 | 267, 204, 259 | 1.13 |
| Its first build, s | 22.8, 13.7, 13.0 | 14.1, 13.3, 13.3 | 0.97 |
| Scan | 205, 183, 173 | 180, 193, 189 | 1.03 |
| Distinct | 1,202, 1,137, 1,214 | 1,292, 1,295, 1,549 | **1.08** |
| Union | 481, 417, 441 | 531, 558, 503 | **1.20** |
| Tiny | 25.3, 24.0, 24.9 | 25.4, 27.7, 25.0 | 1.02 |
| Tiny, with a CTE | 27.7, 25.6, 27.1 | 33.4, 31.1, 29.6 | **1.15** |
| Upload | 48.8, 41.9, 44.1 | 46.0, 44.6, 46.5 | 1.04 |
| The whole run's CPU, s | 1,430, 1,219, 1,196 | 1,236, 1,235, 1,270 | 1.01 |

No fix was timed alone here, so the causes are only likely ones. Each arm of a union now has
[three sums for one](bug-float-sum-rounded-for-each-arm.md), held state is
[checked as it is written and read](bug-damaged-state-gives-wrong-count.md), and `WITH` takes
[one more call](bug-job-does-not-list-all-its-tables.md). The slowest extreme job was not looked into.

## Measured with each fix

These were taken as the fixes were made. *Quiet* is a median of three alternating runs, on a machine like the one above.
*Busy* is a reading on a machine that much other work shared, and gives only the rough size.

| What | Before | After | How rough |
| --- | --- | --- | --- |
| Adding a CSV file, with a first form of its second reading | 1.2 s | 4.0 s | Quiet |
| Adding 82 MB of CSV, with the last form. Its scans cost the same. | 2.7 s | 4.9 s | Busy, CPU, one run |
| Adding such a file that needs a plain copy | 2.7 s | 10.9 s | The same |
| Scanning that | 0.3 s | 2.9 s | The same |
| Adding 74 MB of JSON whose fractions are read as text | 4.3 s | 10.3 s | The same |
| Scanning that | 0.3 s | 3.4 s | The same |
| Adding 200 small Parquet files | 0.44 s | 0.74 s | Quiet |
| Scanning files that have page checksums | 0.12 s | 0.19 s | Quiet |
| 240 MB that DuckDB spills, now checked by its cipher | 0.9 s | 10.1 s | Busy |
| Writing 64 MB of held state | 62 ms | 115 ms | Busy, CPU |
| Reading it | 14 ms | 89 ms | Busy, CPU |
| A sum of floats over a union of two tables of a million rows | 177 ms | 353 ms | Busy, CPU of one process |
| `lookup LEFT JOIN table`, at that size | 229 ms | 378 ms | The same |
| A tiny query in the engine, which now reads its result's types | 2.5 ms | 2.8 ms | Busy, CPU, noisy |
| Connecting an engine | | About 8 ms more | Busy |
| Encoding 100 rows of 10 columns | 27 µs | 44 µs | Busy |

## Not timed

- Each ledger value is hashed as it is written and read, and coordinators compare 100 records a second. A restore reads its file twice.
- A change of files takes two listings, a look at a lake in S3 four more, and a join to a `workers:` table asks every worker.
- Text ids are hashed with MD5, in key samples and the layout.
- A statement from Python takes one more round trip. A query that gives `INTERVAL`, `UHUGEINT`, `TIMETZ`, `BIT` or `BIGNUM` to Arrow runs twice.
- Groups whose rows are over 128 bytes are held on the workers sooner.

## Availability

- A series that may lack a row, and a first page by keys that nothing bounds, wait for scans before they are ready.
- While files keep moving, answers say that they are stale: 179 of 238 in S3 and 11 of 12 on a disk, in the tests of that.
- In a flood, jobs that would have waited 2 to 10 s are refused.
- A job waits while every disk is full, where it failed after 30 s. One whose file was overwritten with rubbish fails after 10 s, and not at once.
- A cluster serves nobody during a restore, and jobs that run at an upgrade lose their work.
- Of two Postgres or raw HTTP statements that race for a name, one may have to be sent again.
- A coordinator of three takes up to 2 s longer to stop, and a worker on an emptied folder joins 2 s later.

The [changelog](../CHANGELOG.md) has the changes of format and protocol.
