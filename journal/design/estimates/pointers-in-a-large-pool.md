# Pointers in a large pool, and the queries that are still late

[Pointers](pointers.md) had run only on small pools, with no fault, and on tables with no shards. Figures are from a busy machine unless they say otherwise, and are counts or shares.

## Through cells, and under faults

The table had 10,000 files of 8 row groups, on 7 workers in cells of 3. Waves of 300 to 1,650 row groups went through the relays, with their results inline or held and merged.
A job that read two waves spent 0.3 s in its executor, and under 0.05 s in the planner. On a simulated pool of 1,000 workers and 20,000 files, two waves of 1,000 files added 81 ms of planning to a job,
143 messages and 0.1 MB into the coordinator. The longest step was 31 ms. `python -m simulation scale --only narrow` plays such jobs.

Nine jobs then lost one or two workers, or had one stopped or paused, during the reads for pointers. One lost a relay so. Each gave the estimate of the undisturbed job, from the same
1,922 row groups, and verified. Five more had such faults while their answers came from scans, and verified too. The simulation now has waves (`--pointed`), and requires that each chunk's row groups are settled once.

A wave's reads were predicted without the opening of their files, and so were duplicated when nothing was late. The prediction now has it.

## Against shards

A job on shards tried the samples only if they alone should make it ready. The bounds from shards allow for the largest key whatever the filter, so a narrow cell needs most of them:
at 15 billion rows, tens of gigabytes for each job. `cost_of_pointers` now prices the other way from the catalog. For a count of 0.02% on 500 workers it gives about 20 s of CPU, over half of it the fixed cost of calling each worker twice.

| When | What it knows | Pointers are tried if the shards cost |
| --- | --- | --- |
| Before anything is read | The catalog's guess, which takes an unknown filter to keep all rows | 4 times as much |
| After a wave of shards | The cell's total, and the shards' measured pace | Twice as much |

The margin is wider for the guess, as drill-downs must not pay for reads in vain. No table that fits one machine has shards so dear. With the prices scaled by hand, three jobs went from a wave of shards
to the samples and on to row groups, with the other shards held back, and their bounds held. **The prices themselves have not been checked at full size.**

## On real machines

On 130 machines the three slowest of 40 narrow questions took 30, 15 and 12 s. Pointers could have served each, and did serve two in the end. Their filters were `(bid_cpm * 1000000)::BIGINT % n = k` and `epoch_ms(ts) % 60000`.
The loop runs DuckDB's functions only from tables of their results, which a float or a precise time cannot have. The workers knew that, but the prediction did not. So deeper samples seemed dear beside the shards, or were given up as late.

| 97 million rows of shards | Predicted before | Now | Measured |
| --- | --- | --- | --- |
| A cast of a float: seconds of CPU, MB | 0.3, 139 | 6.2, 835 | 6.5 to 7.0, 685 |
| `epoch_ms` | 0.3, 67 | 6.6, 552 | 8.3 to 9.1, 464 |
| `price_micros > bid_cpm * 990` | 0.3, 198 | 0.3, 952 | 0.3, 728 |

The samples' patience now also starts afresh with each read, and not only with those for pointers.

The same 40 questions then ran once more on 130 machines, with other changes too. Those three took 5.2, 2.1 and 5.2 s, all by pointers. p95 fell from 15 s to 5.4, and the cost to ready halved.

## Sums of a difference

On [496 machines](../../measurements/the-full-run.md) four narrow sums of `bid_cpm * 1000 - price_micros` were not ready in 40 s. Their logs were not kept.

- **Nothing cancels.** Every row's value is positive. Samples, ranking and pointers all serve signed terms, and on 130 machines two such questions were ready in 0.9 and 2.7 s.
- **The range is wide, but not needlessly.** The summaries cannot tell that a price is never far below its bid, so τ allows for a price of zero. That is 4.4 times the τ of `sum(price_micros)`, for a third of the total.
  So a cell must be 13 times as large. With 2 GB of samples, pointers need about 0.04% of the rows, by calculation, and the questions go down to 0.02%. A filter on the price itself makes it worse.
- **Such a job already takes the exact route within a second or two.** On 130 machines two of them left their first wave in 0.4 s, and were exact in 2.5 and 4.7 s. It stays urgent, behind any job that needs less: its exact answer is its first ready one.
- **In shards the range was needlessly wide.** A difference had no column to carry it, so a key was taken to have the greatest value in all its rows. It is now bounded by the sum of its parts' peaks, each on its own side of zero.
  That does not help a narrow cell, as the largest key still outweighs it.

| Share of the shards at ready, at ±10% | Before | Now |
| --- | --- | --- |
| A daily margin, in `regulars` | 37% | 10% |
| A difference, in `users` | 76% | 21% |
| A mean over a floor, with a deviation | Only when exact | 77% |

Samples of 4 GB would halve the least cell, but would lengthen the first build and every deepest read. The range of a ratio of two columns in the summaries would gain up to 4.4 times, for each pair of columns. Neither was built.

## Guides

The ad log's files differ sevenfold in price by region, and more at live events. A guess that is even over rows left all that to the variance. The summaries know each file's total
of each number, so a term's guess may follow one of the query's columns. The ranking sample picks it by likelihood. A group is also guessed to be absent where the summaries say so.

These are row groups read by ready, of 4,000, at ±7% on 16 million rows:

| Query | Before | With guides |
| --- | --- | --- |
| A sum of prices, two filters | 437, 579 | 262, 291 |
| A mean price, two filters | Over half | 949, 742 |
| A mean price by device | 1,547 | 787 |
| A sum by region | Over half | 1,130 |
| A count by region, from the summaries' values alone | 1,843 | 639 |
| A rate by region | 1,125 | 1,234 |
| Counts and rates with no guide | 148 to 685 | The same |

A guess is no part of any proof. A ticket is scaled by the greatest of the terms' guides, so τ holds as before. `bursts` has six new cases, and all 34 held on 40 seeds.

## Smaller changes

| Change | By itself |
| --- | --- |
| A first wave that seems dearer than scans is weighed again each time that the scans double. The ranking had counted on a burst, and expected 38 files where 126 were needed. | Errors by type: 59% of its cost to 14% |
| A pack's repeated texts meet the filter once each. DuckDB took 50 ns a row for a `LIKE` on 2,600 values. | A read of 206,000 rows: 14 ms to 7 |
| A wave of shards is no longer tried for the extreme of an expression, which no fact places. | The longest view: 21% to 8% |
| With no filter, the file of the best limit is scanned before its rivals. | It then took 1 file and 2%, on a table with samples alone. |

**A wrong answer, never released.** A constant group key now has one known value, so its series can be ready. A slice's plan has `NULL` in the place of a key that no column gives,
and that was taken for a constant. Every group then seemed closed, and such a series was ready with wrong values and no bounds. `tests/e2e/test_early_shards.py` caught it. The placeholder now has a name, `UNKNOWN_KEY`.

**What failed:** sizing the first wave by the Poisson noise of a row group's count, to spare the second. It changed the number of waves in none of 16 jobs, as it is only a floor, and about half of the need.

## Narrow cells cost what they did

`benchmarks/latency/narrow.py` ran twice on 72 files of 128 row groups, at ±4%. Counts of 0.02 to 0.05% were ready for 20 to 28% of their cost, and a ratio for 40%, much as before.
A count of 0.1% took 30 to 33%, and a sum 12 to 14%. The aim of a fifth of 0.5.0's cost is missed.

On an idle machine of 32 cores, with 24 workers and 288 files at ±2%, 0.5.0 and e95fb931 ran in turn, three times each. These are medians, in microdollars:

| Cell | 0.5.0: ready, exact | Now: ready, exact | Ready, against 0.5.0 |
| --- | --- | --- | --- |
| A count of 0.05% | 36,700, 48,400 | 13,500, 58,900 | 0.37 |
| A count of 0.02% | 39,900, 42,900 | 13,900, 52,500 | 0.35 |
| Two groups of 0.05% | 37,200, 48,700 | 12,600, 59,300 | 0.34 |
| A ratio | 34,500, 38,700 | 17,800, 53,500 | 0.51 |
| A campaign | 10,800, 47,900 | 5,900, 49,000 | 0.55 |
| Geometric mean of all ten, to ready, and its range | 11,720 (10,832 to 12,022) | 7,195 (6,925 to 7,783) | 0.61 |

The four cells of about 0.1% gained nothing. The exact answer costs more by what the waves cost, as it reads their row groups again.

The guess was that reads of samples were the floor. They are now 5% of the cost, and the waves are over 20%. A file takes 6 to 7 ms in a wave, against 47 to scan, though only four row groups are read.
Its footer takes 1 ms, a query for the texts that are new 1.3, and checksums 0.7. Files of 2 GB would not notice. A cell of 0.1% is within 7% of ready from the sample, and scans 6 to 13 files.

## The queries that are still late

The table has 33 million rows of URLs and JSON, and jobs ask for ±14%. Of 28 queries, 18 were ready within 5% of their cost, before and after. The last change, for the longest view, should make that 19. So were 11 of 14 new ones of the same kinds. The aim is three in four.

| Query | Share of its cost | Cause |
| --- | --- | --- |
| A promotion | 5% | Six files of 200 |
| The slowest cart page | 8 to 51% | Every file whose greatest latency could win must be scanned. |
| Mean floor by arm; a quantile of 0.5% of the rows | 8%; 11% | A JSON field has no weight in the samples. Quantiles have no pointers. |
| Errors by type; spend on checkout pages | 14%; 26 to 34% | A row group holds 2 to 20 matching rows, and 146 to 620 of the 3,200 are read. |
| Bots by day | 43 to 47% | Each of 14 days needs its own 43 pointers. |
| Podcasts; carts on iPads | 100% | Too few sampled rows even to point |
| Leading pages; one request | 100% | A page or a request is under 1 row in 100,000. It needs an index. |
| A short campaign | 100% | It is pruned to 3% of the table, and is exact in 0.2 s. |

This table has a hundredth of the row groups of 40 TB, and its error is only seven times as wide. So a wave is about 14 times as large a share of it.

Two ideas remain. The ranking sample could join the estimate while nothing has been steered, for a third more rows. And a wave could be combined with the sample, which it now replaces.
Both help only cells that the sample almost serves. Both need the two estimates' dependence worked out, and neither was built.
