# Taking the last job's runs

## The problem

A dashboard of twenty queries took 25 s, then 0.2 s unchanged, then 25 s again after one new file.
With tables following their source, "unchanged" lasts a second.

## Options

These were weighed, and only the last was built.

| Option | A repeat costs | Against it |
| --- | --- | --- |
| Workers keep each chunk's state | A task for every worker, and a merge of 20,000 states | Little gain on small files, and it needs the same placement twice. |
| Subtract the chunks that left | The change | A deleted file cannot be read to be subtracted. Extremes and distinct counts cannot be. |
| A hidden key for the chunk's age | The change | Every kernel, rollup and estimate would have to know of it. |
| The run in the exact snapshot | The change | Every job pays to store it on a majority, and clients to fetch it. |
| **Runs in a coordinator's memory, apart by age** | The change | Lost at a restart. |

A run is already labelled with its chunks, and the accumulator refuses overlaps. So a kept run is
taken just as a worker's is, and a wrong guess at the hint can only miss.

## Sliding

A run cannot give up a chunk, so the sweep grants tranches apart: 4, 12, 48 and so on from the window's
old end. That is the logarithmic method of sliding aggregation. A chunk is read about once for each
tranche that it passes through.

The first version merged runs by the oldest tranche that they touched. After one slide the run of 12
touched the first tranche and was merged into it, and so on up: ten slides over 99 chunks read 216. Runs
now merge only if they span the same tranches, and the test holds those slides to under 60.

## What is left

After a new file, the dashboard takes about three times as long as unchanged, where the aim was two.
Each query still prunes the new chunk, scans it and finishes, at about 10 ms each, against 11 ms for a
copy. Keeping the compiled plan with the runs spared a fourth such step.

The answer is now kept too, and is taken when the new chunks are all pruned: 8 of the 20 queries. With
the other changes of those days, three runs went from 3.1, 3.1 and 3.5 times to 2.7, 2.8 and 3.1. Its own
share of that was not timed. Under load, a query's 30 ms more were pruning (6.5), the scan (6 to 11),
finishing (5 to 15) and messages to executors.

Scanning a small new file without pruning it would save about 4 ms a query. It was left out. It helps only
tiny files, and the aim would still be missed.

## Left out

- A job that stops when ready keeps nothing. Which chunks it had scanned depends on when its sample
  said to stop, and the next job would estimate the others from that same sample.
- The request must be the same but for its times. Jobs that differ in their seed or target are how
  bounds are measured, and must not be handed the exact answer.
- Reads of rollups are not cut by tranche, as each would read the same packs again.

## A test that failed now and then

`test_a_new_file_is_all_that_is_read` failed in two ways. A longer timeout for telling the other coordinators was tried first, and was not the cause.

| Seen | Cause | Mended by |
| --- | --- | --- |
| "Took 8 chunks" for 7, once in 24 under stress | Runs were kept as the exact answer was offered. A submit's first try may be given up after that, and its second try then took the first's runs. | Keeping them once the answer is committed. That also takes the call out of the commit's way. |
| No coordinator heard of a job's runs, once in CI | Only a submit gave a job its hint. So one that was adopted, moved or queued took nothing and kept nothing, and nor did one that met a lost file. | Any job with no snapshot starts as a new one does. |

Both causes were found by reading. To kill a job's planner gives the second symptom every time, but CI's logs were gone, so that it was the cause there is not proved. A failure to keep runs is now logged.
