# What the jobs that rollups miss cost

**Problem.** The workers' time limits p95 for 600 jobs at once. Jobs that rollups miss cost 0.48 to 0.68 of 0.3.0's to be ready, where the aim is 0.1. Two kinds of job had also become dearer.

**Method.** Every slice of ten throttled workers was traced, with its CPU, bytes and price, for 450 drill-downs on each schema (seeds 2 to 4). The design was chosen on those. The machine was
busy, and one job's CPU varied by up to twice between runs. Costs are in millionths.

## Where the cost was

| At aefc2059 | Ads | Parcels |
| --- | --- | --- |
| The misses, to be ready; to be exact | 71,900; 79,700 | 43,500; 46,700 |
| Reads of shards | 60,100 | 37,100 |
| What their bytes alone would be charged; their CPU alone | 33,900; 39,300 | 23,500; 20,100 |
| Their calls' fixed 3 ms, as a share of that CPU | 19% | 30% |
| Merging large state | 10,100 | 6,100 |
| Scans of files | 9,400 | 3,800 |

Of the 235 misses on ads, seven that group by two ids were 38% of the cost. The scans on ads were of five chunks that had shed a float to fit the budget.

**The roofline.** On seed 2, the bytes alone would be charged 0.22 of 0.3.0's exact cost on ads. The shards' bytes would be charged 0.13 on parcels. So the aim of 0.25 needs CPU to be almost free.
The aim for readiness is further off. A table of 32 chunks has too few rows for a sample to put most of these jobs within 2%, and its smallest wave is an eighth of it.

## The regressions

| Cause | Change | By itself |
| --- | --- | --- |
| A window's edge came from its file if that took less *CPU* than calling the shards' holders. A compact file gives up half its bytes to one query. | The bytes count too. | Scans on parcels fell from 530 MB to 134. One chunk under a filter by merchant cost 22 to 35, and had cost 140 to 180. One quantile rose from 130 to 330, as its state was then shuffled. |
| `x > 5` was predicted to spare 60% of the bytes, and a tested column to be nearly free. Reads of 100 to 190 MB passed for 20 to 50, and so for too quick to estimate. | Tested columns count, and a threshold spares only CPU. | Weighted by bytes, predictions within a factor of two rose from 61% to 77% on ads, and from 44% to 93% on parcels. These are the fitted jobs. |
| Any comparison was taken to keep 15% of the rows, so `latency < 97` seemed too narrow for the samples. A text with too many values to list was taken to have eight. Samples had to pay as a wave does. | A comparison is judged by its column's mean. Samples are tried from half the time that a wave needs. | With the row above, six plain jobs were ready for 26 to 173, and had been for 320 to 1,740. Their exact answers came 0.03 to 0.23 s later. Two jobs read samples in vain. |
| A job's read of a rollup paused its own read of shards, and so ran in a second executor. A cold one takes 50 ms or more, against 7. | It waits for a short read. | Not measured alone. |

No estimator or rule of readiness changed, but only the choice of which to try.

## Many groups

The recorded reads of four jobs on ads were played again in one process, with their reduces. All group by two ids: two medians, a sum and a distinct count. Each figure adds up each job's least CPU
over three starts, in ms. Differences under 15% are noise.

| Each step adds to those above it | Reads | Reduces | One median: reads, reduces |
| --- | --- | --- | --- |
| Before | 3,750 | 3,070 | 1,320, 1,190 |
| Pairs of a group and a value are sorted, and not hashed | 2,400 | 2,880 | 720, 1,150 |
| Only the first row of a run of equal keys is numbered | 2,780 | 3,140 | 740, 1,000 |
| State that is about to be cut is not grouped again | 2,200 | 3,080 | 560, 1,010 |
| A dictionary is judged from all of a sorted column | 2,360 | 3,090 | 560, 1,050 |
| The loops rank from 300 values, and not 20,000 | 2,310 | 3,200 | 690, 1,060 |
| Quantiles finish in one stage, with half the tasks | 2,390 | 2,800 | 550, 880 |

Numbering by runs shows no gain that stands out from the noise. The dictionary and the ranking were changed for text keys, where a profile of two quantiles on parcels gave them 5% and 10% of the CPU.
That table's shards were rebuilt before its steps could be timed apart. What is left is flat: arranging, numbering and checking rows, at 10 to 30 ns each.

## Tried, and left

| Option | Outcome |
| --- | --- |
| More weight in the tree for columns with thresholds, chosen with hindsight | One shard was sorted again, and all the jobs were played on it. Bytes fell by 2 to 3% on ads, and 1 to 6% on parcels. |
| Less weight for the time, or for the advertiser | 5% and 1% more bytes on ads. |
| More weight for the publisher and the bid | 5% fewer bytes, in segments that are 3% larger and so would shed more. |
| Warming executors in their parent | A first call's 50 ms is spread over opening segments, tables of results and DuckDB's types. Most of it depends on the job. Not built. |
| The chooser of rollups prices a window's edge as a scan of files, but a whole miss as a read of shards | It may undervalue coarse buckets. A change would alter large tables' rollups, so it needs a large run. Not built. |

## On new seeds

`benchmarks/latency/misses.py` ran 0.3.0 and a9ca04ca in turn on a quiet machine of 32 cores, with both schemas at once. The data had seed 7, and the traffic 411, 412 and 413. All 900 answers of each
release matched DuckDB's. The figures are shares of 0.3.0's, and then each seed's.

| | Ads | Parcels |
| --- | --- | --- |
| Misses, 207 and 255 of 450: cost to be ready | 0.58 (0.52, 0.61, 0.57) | 0.35 (0.25, 0.39, 0.50) |
| Their cost to be exact | 0.47 (0.34, 0.54, 0.51) | 0.35 (0.24, 0.37, 0.47) |
| The plain ones' cost to be ready | 0.43 (0.23, 0.16, 0.99) | 0.77 (0.91, 0.85, 0.61) |
| The other jobs' cost to be exact | 0.87 (0.90, 0.93, 0.77) | 1.20 (1.32, 1.06, 1.24) |
| Their time to be exact | 0.76 (0.79, 0.81, 0.69) | 0.94 (1.03, 0.83, 0.98) |

**Both aims are missed, and the other jobs on parcels are still dearer.** An edge now takes four or more calls where 0.3.0's block took one, which is the likely cause. Extremes and quantiles on
parcels cost 1.33 times as much (0.60, 1.35, 2.07), and that was not traced. Seeds differ by more than these changes gain, so this table cannot be compared with the one from seed 91.

Against aefc2059 there was only one run of each, with seed 412, on five cores of a busy machine. Its load was 30 to 60 for the old code, and rose to 100 for the new, so these say little. All answers matched.

| As a share of aefc2059's | Ads | Parcels |
| --- | --- | --- |
| Misses: cost to be ready; cost to be exact; time to be exact | 0.90; 0.91; 1.03 | 1.01; 1.01; 1.12 |
| The other jobs, likewise | 1.07; 1.13; 0.99 | 0.63; 0.63; 0.94 |
