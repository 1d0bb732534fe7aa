# Rollups

## The problem

On 96 machines only plain queries, 29% of drill-down traffic, were ready early. A query about one
advertiser matches too few sampled rows, and one with many groups has too few for each. Both then
waited for scans. But nearly all such queries tell rows apart by a few columns only.

The floor for such a job is its fixed cost. A scan decodes 1.5 million rows a chunk; the rollups
that most jobs read have 200 to 8,000.

## One rollup for each chunk, or merged

`experiments/synopses/merged_rollups.py`, on 32 reference chunks, with a count and a sum. The time is for a
total by the first key, in the kernel, on a busy host.

| Keys | Apart | Merged by 4 | Merged by 32 |
| --- | --- | --- | --- |
| country, device, format, won | 24 kB, 0.7 ms | 24 kB, 0.7 ms | 5 kB, 0.5 ms |
| campaign, won | 64 kB, 0.7 ms | 20 kB, 0.3 ms | 5 kB, 0.3 ms |
| publisher | 1.9 MB, 4.4 ms | 0.6 MB, 2.2 ms | 0.08 MB, 0.6 ms |
| publisher, format | 5.5 MB, 11 ms | 1.8 MB, 5.4 ms | 0.3 MB, 1.0 ms |

Merging wins 5 to 24 times in bytes, but only 0.2 to 10 ms for 32 chunks, spread over a pool. And
three jobs in four have a window: an edge inside a merged set spoils all 32 chunks, as does a removed
file. So chunks are kept apart, and only share packs. The bytes that this wastes would buy pairs of
large ids, such as publisher by campaign. Merged rollups as a further layer were not built.

## Time

A rollup keeps one value for each bucket of a time column, and the query's own expressions run on
that. So nothing is rewritten, and zones, joins and casts mean what they mean in a scan. The planner
has only to prove that each expression is constant within the buckets of a chunk.

| Way to prove it | Why not, or why |
| --- | --- |
| Work out each constant's instant, and compare with the buckets' edges | It must copy DuckDB's casts between text, dates and zoned times. That kind of copy was the pruning bug of 0.1.0. |
| Evaluate at both ends of each chunk and bucket | Wrong for `hour(ts)` by the day, and where the clocks go back. |
| **Evaluate at the ends of every unit within which the expression is known to be constant** | One query of about 2,500 points for a month, and 6,800 outside UTC. |

The first two were reasoned about, and not built.

## Float sums

In 0.1.0 a chunk's float sum was rounded for its own grouping, so no rollup could have given the same
bits. Scans now add floats exactly, row by row, and a rollup stores those limbs: about 9 bytes a row
for each float measure. Variances are still rounded by chunk, so no rollup serves them.

## Choosing

`experiments/synopses/rollup_choice.py` chooses on one seed of the reference traffic, and plans 600 jobs of
another, on 512 chunks. "Edges" jobs scan a few chunks at a window's ends. About 18% of the jobs have
a distinct count, a group for each user, or a constant in a float filter or a measure.

| Chosen from | Change | No scan | Edges | Unserved | Bytes |
| --- | --- | --- | --- | --- | --- |
| The columns | | 32.0% | 14.2% | 53.8% | 1.10% |
| The columns | with the keys that come free | 37.3% | 23.3% | 39.3% | 1.34% |
| 150 jobs | | 44.5% | 21.3% | 34.2% | 2.99% |
| 150 jobs | sizes corrected by a trial | 44.5% | 22.7% | 32.8% | 4.00% |
| 150 jobs | and the keys that come free | 45.3% | 22.3% | 32.3% | 4.27% |
| 600 jobs | | 43.3% | 23.2% | 33.5% | 3.18% |
| 600 jobs | sizes corrected by a trial | 45.0% | 22.8% | 32.2% | 4.41% |
| 600 jobs | and the keys that come free | 45.3% | 24.7% | 30.0% | 4.33% |

A key comes free if it has one value for each chunk, or for each value of another key, as a
campaign's advertiser has. That was the largest gain, and cost nothing. More bytes buy little: what is
left needs two large ids at once. Choosing takes 2 to 3 s of CPU from the columns, and 8 to 10 s from
traffic. Building the full set took 1.3 s a chunk on a host at twice its load.

On 100 machines, one job that the first rollups already served set off a second choice of 75 s: the whole budget was filled for the guessed jobs. Now the real
jobs must gain too. The first guess also lacked a time's minimum and maximum. They add 0.01% of the bytes, and serve 8 of the 181 dearest jobs in 1,680.

By the cost that those machines measured, a choice from 300 jobs serves hardly any dear job that the first choice misses. Dear jobs have a threshold on a float, a constant in a measure,
an id of users, or a publisher with another id. Extremes in every guessed rollup served 12 more jobs, but pushed a sum out of the budget, and were taken back.

The choice took any job to cost a hundredth of a scan. On 3 billion rows that is 30 million rows, so a rollup of 600,000 looked as good as one of 20,000, and half of a crowd's
jobs queued for the former. Now the fixed cost is 500,000 rows, a job that rollups miss costs a fifth of a scan, and wide buckets are credited with their merging. With six first
rollups in place of four, the median job reads an estimated 20,000 rows in place of 95,000, for 0.04% more bytes. After 300 jobs it is 22,000 in place of 81,000.

## What failed

- **A skewed amount passed for a counter.** `price_micros` spans little in a typical chunk beside its
  range over the table, so it was kept by bucket and the first set had no spend. Now both ends of the
  chunks' ranges must move.
- **Gain for each byte filled the first set with specks:** four rollups in 0.2% of the bytes, none by
  publisher. The count is a budget too, so each new rollup now pays a toll in bytes.
- **A rollup hid a rewritten file.** Five fault tests showed it: no scan ran, so nothing looked at the
  file. Readers now `stat` shared files, and the catalog lists the others in the background. Asking
  each file's holders instead would send every job to every worker again.
