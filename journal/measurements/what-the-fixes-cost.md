# What the fixes cost

Release 0.3.0 is all fixes, and each was kept whatever it cost. This compares it with 0.2.0 (a6e9d82), as it stood at
520d5ea. Only the drill-downs were [timed again later](#the-drill-downs-again).

The usual drill-down then took as long as it did, and now takes about 7% longer. Eight filtered picks side by side take four times as long. A sum of floats
over a union takes 14% longer, a small query with `WITH` 6 ms longer, and drill-downs with a distinct count about 14% longer to
be exact. Adding a CSV file takes two to four times as long.

## Method

A virtual machine with 32 AMD EPYC cores and 125 GB ran nothing else, though its host had other tenants. The two commits
took turns, three runs each and the old one first, with no untimed run at this size. Each run started a new `LocalCluster`
of three coordinators (etcd 3.4.23) and 32 workers, and then ran:

```sh
foresum generate logs --chunks 64 --rows 1500000   # once: 4.3 GB
foresum bench load --url URL --data logs --workers 32 --warm 150 --in-turn --jobs 80
```

That is an eighth of the [reference table](earlier-benchmarks.md), with half of its warm-up, so that all six runs took 14
minutes. A job's fixed cost weighs more at this size, and scans and shuffles less. Every run plays the same 80 jobs. In each,
all answers matched DuckDB's, and 214 of 221 bounds held at ready.

On the same cluster the files were then added as `a` and `b`, with no samples or rollups. Each of these was run once
untimed, and then the median was taken, to the exact answer with `reuse=False`. Their answers were not checked.
On 520d5ea the picks were timed twice in each run, as a query was not repeated once it had taken 30 s in all.

| Name | Times | What |
| --- | --- | --- |
| Scan | 5 | `SELECT country, sum(price_micros), count(*) FROM a GROUP BY 1` |
| Distinct | 3 | `SELECT campaign_id, count(DISTINCT user_id) n FROM a GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10` |
| Union | 3 | `SELECT region, sum(bid_cpm) FROM (FROM a UNION ALL FROM b) GROUP BY 1` |
| Tiny | 30 | `SELECT count(*) FROM a WHERE region = 'none'` |
| Tiny, with a CTE | 30 | The same, over `WITH u AS (FROM a)` |
| Upload | 30 | `db.upload` of 100 integers, under a new name |
| Lists | 3 | `SELECT country, list(campaign_id), list(publisher_id) FROM a WHERE clicked GROUP BY 1` |
| Exists | 3 | `SELECT country, count(*) FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.user_id = a.user_id AND b.is_fraud) GROUP BY 1` |
| Picks | 3 | `SELECT country, arg_max(c, ts) FILTER (c > 2), ... FROM a GROUP BY 1`, where `c` is each of the five ids, `bid_cpm`, `price_micros` and `latency_ms` |

## Every run

Times are milliseconds unless said, in the order of the runs. The ratio is of the medians, and is in bold where all three new
runs were slower than all three old ones. Three runs cannot settle a difference of a few percent. The host was busiest in the
first run of 0.2.0 and the second of 520d5ea, whose CPUs waited 11 and 15 s for it, against 2 to 4 s in the others.

| Figure | 0.2.0 | 520d5ea | Ratio |
| --- | --- | --- | --- |
| Drill-downs to ready, geometric mean | 62.0, 55.4, 57.9 | 62.1, 55.9, 56.3 | 0.97 |
| To exact | 65.5, 58.6, 61.2 | 66.1, 59.5, 59.9 | 0.98 |
| To ready, p95 | 374, 168, 178 | 167, 174, 221 | 0.98 |
| To exact, p95 | 695, 309, 282 | 361, 340, 319 | 1.10 |
| 13 plain jobs to ready, geometric mean | 49.9, 40.9, 41.7 | 45.2, 39.9, 39.7 | 0.96 |
| 35 entity jobs | 55.8, 45.5, 51.8 | 54.9, 48.6, 49.8 | 0.96 |
| 6 many-groups jobs | 54.3, 49.6, 56.4 | 57.5, 51.8, 52.8 | 0.97 |
| 17 extreme jobs | 60.4, 69.3, 59.9 | 67.8, 61.7, 61.9 | 1.02 |
| The slowest of those | 174, 168, 178 | 167, 177, 221 | 1.02 |
| 2 wide jobs | 60.4, 53.6, 61.2 | 53.9, 50.9, 50.6 | 0.84 |
| 7 distinct jobs | 189, 167, 173 | 185, 180, 172 | 1.04 |
| Those to exact | 356, 318, 324 | 379, 369, 345 | 1.14 |
| The slowest of those, to exact | 1,424, 1,252, 1,456 | 1,583, 1,582, 1,537 | **1.11** |
| DuckDB on all 80, s | 6.09, 5.74, 5.94 | 5.91, 5.91, 5.81 | 0.99 |
| Adding the table | 267, 205, 238 | 248, 256, 258 | 1.08 |
| Its first build, s | 24.8, 12.5, 12.6 | 12.9, 13.7, 12.6 | 1.02 |
| Scan | 178, 164, 164 | 185, 172, 168 | 1.05 |
| Distinct | 1,278, 1,263, 1,265 | 1,234, 1,347, 1,221 | 0.98 |
| Union | 425, 382, 441 | 480, 557, 484 | **1.14** |
| Tiny | 21.9, 19.8, 21.7 | 24.9, 27.8, 19.5 | 1.15 |
| Tiny, with a CTE | 24.1, 21.0, 23.0 | 29.4, 33.8, 27.0 | **1.28** |
| Upload | 39.0, 37.3, 40.2 | 41.2, 53.8, 36.0 | 1.06 |
| Lists | 917, 917, 906 | 868, 1,006, 852 | 0.95 |
| Exists | 3,083, 3,017, 3,595 | 3,105, 3,425, 3,238 | 1.05 |
| Picks | 3,452, 3,134, 3,083 | 12,517, 14,219, 12,883 | **4.11** |
| The whole run's CPU, with the picks, s | 2,200, 1,762, 1,861 | 2,573, 2,696, 2,531 | **1.38** |

No fix was timed alone here, so the causes are only likely ones. Each of n picks now has
[n sort keys](../bugs/sql/equal-filters-did-not-pair.md), each arm of a union has
[three sums for one](../bugs/sql/float-sum-rounded-for-each-arm.md), held state is
[checked as it is written and read](../bugs/sql/damaged-state-gives-wrong-count.md), and `WITH` takes
[one more call](../bugs/access/job-does-not-list-all-its-tables.md).

## The drill-downs again

By the same method and on such a machine, with no other queries. Each commit took turns with 0.2.0. In every run all answers matched,
and 214 of 221 bounds held. No later fix was timed alone, so the cause of the difference is not known.

| Figure | 0.2.0 | 794c86b | Ratio | 0.2.0 | dd598ad | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| To ready, geometric mean | 56.9, 60.4, 54.7 | 65.6, 57.5, 59.7 | 1.05 | 57.3, 55.5, 54.0 | 59.4, 63.5, 57.7 | **1.07** |
| To exact | 60.1, 63.8, 58.0 | 69.7, 61.2, 63.6 | 1.06 | 60.6, 58.7, 57.0 | 63.1, 67.7, 61.5 | **1.08** |
| To ready, p95 | | | | 167, 151, 176 | 173, 476, 188 | 1.13 |
| 7 distinct jobs, to exact | 326, 343, 335 | 412, 353, 362 | **1.08** | 339, 321, 318 | 380, 454, 358 | **1.18** |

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
| 30 filtered picks side by side, over a million rows | 7 s | 52 s | Busy |
| Listing 2,000 unwatched folders after a file is lost | 0.31 s | 12 ms more | Busy |
| Describing a Postgres statement, for each compared open parameter, up to 32 | | About 30 ms more | Busy |
| A tiny query in the engine, which now reads its result's types | 2.5 ms | 2.8 ms | Busy, CPU, noisy |
| Connecting an engine | | About 8 ms more | Busy |
| Encoding 100 rows of 10 columns | 27 µs | 44 µs | Busy |

## Not timed

- Each ledger value is hashed as it is written and read, and coordinators compare 100 records a second. A restore reads its file twice.
- A change of files takes two listings, a look at a lake in S3 four more, and a join to a `workers:` table asks every worker.
- Text ids are hashed with MD5, in key samples and the layout.
- A statement from Python takes one more round trip. A query that gives `INTERVAL`, `UHUGEINT`, `TIMETZ`, `BIT` or `BIGNUM` to Arrow runs twice.
- Groups whose rows are over 128 bytes are held on the workers sooner, and so is any job that has sent 256 MB of state.
- A list or pick of floats holds one more boolean, and a list of intervals or nested floats holds each value's text. Picks over
  a large table's groups have n sort keys each too. Going by the code, earlier rollups of picks or lists of floats no longer match.
- Each read of a text file that grew in the last hour copies it and hashes it twice. Other text files take one more `stat`, and
  inspecting CSV one more comparison for each `DOUBLE`.
- A file lost on a network mount takes up to two more listings. Dropping a `workers:` table calls each holder, for 5 s at most.
- A job of several uploads, or a `CREATE TABLE AS`, reads each lookup's blob once on each coordinator, and copies a narrower one once.
- Once there has been a purge, a sweep follows each start of one of several coordinators, and a scrub too if the purge is unfinished.
- Each job on an old table with a small Parquet file that cannot be read first has a worker look for it.
- A query with a bare `user` is bound once more, and over Postgres compiled once more.
- A text file of over 200 columns is read once for each 200 as it is inspected. A refresh lists up to three more times during a rotation.
- A sum of floats over a lookup or groups holds 8 bytes a row if it has another such sum or a correlated subquery within it.
- A `LIMIT` beneath a `PIVOT` with no list of values is a stage of its own, so its rows must fit in `limits.lookup_mb`.

## Availability

- A series that may lack a row, and a first page by keys that nothing bounds, wait for scans before they are ready.
- A value over stages is not ready while it rests on a row that may yet be cut, as in a top N that shows only names. `COLUMNS` in a
  condition, and a lateral source, `unnest` or `s.*` over estimates, are answered only at the end.
- While files keep moving, answers say that they are stale: 179 of 238 in S3 and 11 of 12 on a disk, in the tests of that.
- In a flood, jobs that would have waited 2 to 10 s are refused.
- A job waits while every disk is full, where it failed after 30 s. One whose file was overwritten with rubbish fails after 10 s, and not at once.
- A cluster serves nobody during a restore, and jobs that run at an upgrade lose their work.
- Of two Postgres or raw HTTP statements that race for a name, one may have to be sent again.
- A coordinator of three takes up to 2 s longer to stop, and a worker on an emptied folder joins 2 s later.
- A coordinator that lacks over 256 blobs starts only once each peer has read and hashed them, which may be 32 GB and tables' blobs.
- A purge lists a clean coordinator as absent again if it is down while another cleans up.
- After an upgrade, a table's first job waits for its Parquet files of up to 8 MiB to be read again, and for any worker that alone holds one.
- After a replace that failed or was given up while clients refreshed, one refresh may wait 2 to 50 s.
- A job whose text file keeps changing for 60 s, other than by growing, fails.

The [changelog](../../CHANGELOG.md) has the changes of format and protocol.
