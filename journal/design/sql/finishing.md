# Finishing runs where the groups are, in compiled code

## Problem

Everyday queries took up to 22 times DuckDB's time, most of it after the last chunk. On 96 machines, 37
million groups took 11 s to scan and 43 to finish. The jobs' events and profiles showed five causes.

- Any outer query or window sent all the groups to one worker, which first sorted them.
- Quantiles were found by DuckDB's windows, and a float key or value was grouped by DuckDB too.
- Each row's double became limbs at once: about 27 columns for `exp(-4 * x)`. Variances were finished in
  Python's integers, and took a query for each file.
- A worker's first slice grouped a million keys that never repeat, and only then learnt to list them.
- Reducers made too many fetches, and each cost its holder 4 ms.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| An outer aggregation | A further `Plan` over each partition's rows, with the same exact state | Rewriting SQL into partial aggregates: no quantiles or distinct counts, and float sums that vary. |
| Windows by a key | Cut the finished groups again by that key | Cutting the scan by it: one shuffle fewer, but a key with few values cannot be merged in memory. |
| Ties and float sums in windows | Keys break ties; a float sum stays on one worker | Sorting each task's input: DuckDB does not promise a stable order. |
| Doubles in large state | As they are, until their group is added | Limbs for each row. |
| Variance | Exact squares from the first row | A rounded variance for each chunk, which no other path can repeat. |
| Thinning | Only if one partition would hold up its task | Always: 48 to 280 ns a row, where moving and selecting take 50 to 100. |

The last column was reasoned, but for its last three rows, which were the former design.

## What each change gained

`benchmarks/queries/finishing.py`: 12 million rows, four workers, CPU seconds of all processes, the better of two
tries. The host was busy, so figures are good to about a quarter. The changes were measured together, and
each query is listed beside those that touch it.

| Change | Query | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Selection, float keys, listing at once | bands | 12.2 | 1.5 | 0.7 |
| The same | hours | 13.6 | 3.4 | 0.8 |
| And no needless thinning | hours | 3.4 | 2.6 | 0.8 |
| No needless thinning, and selection | prices | 3.2 | 1.1 | 0.6 |
| Doubles as they are, rounded in a loop | floats | 24.7 | 2.7 | 1.3 |
| That, and exact squares | spreads | 14.6 | 2.2 | 1.5 |
| Variances in the kernel | files | 12.2 | 1.8 | 0.9 |
| Outer aggregation | repeats | 4.7 | 1.0 | 1.1 |
| That, and windows by a key | cohorts | 8.6 | 5.2 | 4.9 |

The aim was twice DuckDB's wall time at most. On the same rows with fewer columns, two runs on a busy host
gave these ratios. Four meet it in both, and the two quantiles in neither.

| hours | bands | repeats | spreads | floats | files | histogram | cohorts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2.2, 3.1 | 2.4, 4.4 | 0.8, 1.2 | 1.7, 1.3 | 2.1, 2.2 | 0.9, 3.9 | 0.9, 0.9 | 1.4, 1.3 |

## Plain scans

`experiments/sql/scan_overhead.py`, on a quiet machine with 32 chunks and four workers: the median CPU seconds
of three runs. A scan that DuckDB does by an expression of two texts is still 20% dearer than before
executors, and the cause was not found.

| Release | By a label | By an id | With a join | By two texts |
| --- | --- | --- | --- | --- |
| eb3b88d | 1.11 | 1.83 | 0.83 | 3.57 |
| e7192ce | 0.78 | 1.33 | 0.86 | 4.29 |

## Many workers

`experiments/sql/finishing_pool.py`, on 168 million rows, on one overloaded host, once each. Seconds after the
last chunk, and in brackets the CPU seconds of the workers' own processes.

| Change | Top users | Reach | Top pairs | p95 |
| --- | --- | --- | --- | --- |
| 80 throttled workers, before | 3.8 (37) | 3.5 (30) | 2.0 (22) | 1.4 (12) |
| A fetch counts as 30,000 rows, replies are written together, no needless thinning | 2.6 (27) | 2.6 (23) | 1.2 (11) | 0.8 (5) |
| 100 full-speed workers, gathered | 1.9 (22) | 2.2 (24) | 1.5 (15) | 1.2 (8) |
| Not gathered, as now up to 128 | 1.5 (26) | 1.8 (27) | 1.1 (14) | 0.7 (6) |

On 100 real machines the top users of 2,000 chunks had not finished after 50 s. Two changes followed.

- A holder mapped each block again for every fetch. Keeping them mapped took a fetch from 12 files from
  4.0 ms to 0.6.
- Slices did not merge with each other, so a distinct count moved all 3 billion rows. A worker now merges
  its own runs first. On six workers with 19 chunks each, 168 million rows became 46 for top users and 75
  for reach by format. The workers' CPU went from 71 s to 58, and from 28 to 28, without TLS. For reach by
  campaign it gave up in 0.03 s.

## Fewer bytes and fewer calls

On 100 real one-core machines the slowest jobs then spent 2.6 to 4.4 s after their last chunk. Such a machine
moves 20 to 70 MB/s with its whole core, so a pair's 9 bytes cost more than its 60 ns of folding. A fetch also
costs about 1.3 ms on loopback whatever its size, and a dial 10 ms. 178 tasks that each call on 100 holders
spend 23 s on calls, and 5 s on folding their 90 million rows.

`experiments/sql/shuffle_costs.py` has the cost of each row, on 16 chunks. The host was busy, so times are good to
about a quarter. Bytes and rows are exact, and every answer had the same digest.

| Change | Users | Users by country | Users by campaign | Sum by user | Quantile |
| --- | --- | --- | --- | --- | --- |
| Bytes a row, before and after packing | 8, 5 | 9, 6 | 10, 7 | 14, 9.8 | 7.1, 7.1 |
| Millions of rows, before and after sorting | 24.4, 17.8 | 24.4, 20.9 | 24.4, 23.3 | the same | 9.7, 8.4 |
| CPU seconds to reduce, by a hash table | 0.95, 0.98 | 1.51, 1.39 | 1.40, 1.49 | | 1.76, 1.66 |
| By sorting | 0.70, 0.71 | 0.78, 0.77 | 0.94, 1.19 | | 1.59, 1.28 |
| CPU seconds to scan and cut, by scattering | 1.11, 1.19 | 1.14, 1.48 | 1.17, 1.71 | | 2.34, 3.17 |
| By sorting | 1.38, 1.44 | 1.27, 1.53 | 1.33, 2.05 | | 2.58, 2.98 |

So sorting makes a scan dearer, and where few pairs repeat, as by campaign, that half of it is a small loss.

The same chunks on 12 throttled workers without TLS: seconds after the last chunk, in three alternating runs,
each the median of three jobs. Each row has the changes above it.

| Change | By country | By campaign |
| --- | --- | --- |
| Before | 0.68, 0.76, 0.90 | 0.62, 0.71, 0.91 |
| Packing | 0.91, 0.91, 0.98 | 0.65, 0.72, 0.74 |
| One task for each worker, sized by its speed | 0.65, 0.75, 0.78 | 0.58, 0.70, 0.76 |
| Sorting | 0.45, 0.51, 0.66 | 0.43, 0.54, 0.66 |

Packing gains nothing on loopback, where bytes are nearly free, and by country it lost 0.15 s. It is kept for
real networks, on which its gain is reckoned and not measured.

A group's members now share its gather. On 500 simulated workers that took three jobs from 0.37, 0.29 and
0.56 s to 0.34, 0.21 and 0.54. Those runs also showed 1,000 tasks for 90 million rows, so that each gatherer
would be dialled 125 times. The tasks of a large pool are now bounded by that cost. The gain from
the bound is not measured.

| Not taken | Why |
| --- | --- |
| Arrow's `unify_dictionaries` for a reply | It saved 0.1 ms of a fetch's 1.3. |
| Sorting each morsel of a quantile | No gain showed beside the noise. |
| Sending sorted ids as differences | Reckoned at one byte of five. |
| Fetching while the scan ends | Not built. A task reads only runs that cover the table, which is what keeps its outcome good after a loss. |

## Roofline

A pair of a campaign and a user needs 49 ns (`streamed-state.md`). In one process it takes 108: 60 to scan
and cut, 13 to move and 35 to count. A user's sum takes 132. On a cluster, moving costs the workers' own
processes up to 10 ns a byte more.

## Wrong guesses

- That a query which took 15 times DuckDB's time only from blocks was being grouped by the kernel. Counting
  limbs there changed nothing. Its keys came close together, so the writer grouped one morsel, whose 27
  limb columns then went to every row beside it. It now keeps whichever form is lighter.
- That DuckDB's allocator or the memory cap slowed scans in executors. Neither showed beside the noise.
- That fewer reducers could only help. With one, it went to a worker whose gather had hung, and waited
  30 s. Such workers are now passed over. A stage of one task still gets no duplicate.

## Not done

A top N still moves every group. Thresholds, as in TPUT, would spare that where a few keys are heavy.
