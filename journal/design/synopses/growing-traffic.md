# Why jobs were slower on a table that grows

## Rollups checked every file

A count of 20,000 files from a rollup took 0.28 s, against 0.06 s for 2,000. A profile showed nearly all
of it in checking the files: sending their 20,000 records to a worker, pickling those for its executor,
and calling `stat`.

| Option | Why, or why not |
| --- | --- |
| Send the records as columns | The calls to `stat` alone would take 40 ms or more, and far longer on NFS. |
| Ask the watching worker once for each job, as reuse does | It puts one worker in the way of every quick job, and that worker stats every linked file. |
| **Leave a long read of a following table to the watch** | S3 and workers' own disks were always treated so. The 30 s rule covers it. |

Only the last was built. The count now takes 0.04 s, in three runs of each on a quiet machine. Up to
256 files are still checked, as are all of a pinned table's.

## New files kept jobs out of shared scans

In ten minutes of traffic, p95 to ready was 30.6 s against a still table's 15.1. The first guess was
a rebuild of the rollups, which fell in the same minute. But the jobs were behind before it began.

Five of them were then played alone, on one cluster without rollups, with the table still and growing
in turn. Their logs began "it needs about 1 more chunks to be ready". The newest files had no sample, so
no bound was finite, and the ranking counted only those. A job that seems so near begins a priority scan,
and stayed in it for up to 60% of the table. That takes many small grants, and shares no scan. Such a
ranking no longer commits the job.

| Two runs of each, on a busy machine | Slowest job, s | Workers' CPU, s | Planners' CPU, s |
| --- | --- | --- | --- |
| Before: still | 25, 25 | 105, 122 | 3.7, 5.3 |
| Before: growing | 39, 45 | 153, 158 | 12.0, 13.1 |
| After: still | 35, 30 | 140, 141 | 8.0, 6.7 |
| After: growing | 33, 37 | 126, 144 | 3.6, 3.7 |

Following itself, with the builds of the new files, takes about 0.17 of a core from the workers and 0.13
from the front process.

## Rollups were chosen again by chance

The choice of rollups is measured on two chunks, a third and four fifths of the way through the table.
Every new file moved those places. A choice that is fitted to another two chunks seems better than the
present one, so the growing table rebuilt its rollups at its first review in three runs of three, and the
still one in none. The places now stay until a long table has grown by up to a quarter. In the one
run since, both tables kept their rollups at the first review, and both rebuilt them at the second.
Deleting old files still moves the places.

## The long runs

Each is ten minutes and 120 jobs, with the two tables side by side on a busy machine. No job failed.

| With | p95 to ready, still | Growing | Gap |
| --- | --- | --- | --- |
| Moves, and no checks of long reads | 15.1 s | 30.6 s | 102% |
| And shared scans | 29.7 s | 34.8 s | 17% |
| The same again | 16.5 s | 32.7 s | 99% |
| And the same two chunks | 21.1 s | 26.6 s | 26% |

The noise is as large as the gains, so these do not prove either fix.

At 68dbc84, three pairs ran with five cores for each cluster and nothing else on those. The gaps were 17, 12 and 10%: 11.7 s against 13.8,
11.7 against 13.1, and 12.4 against 13.6. No run was left out. In each, the growing table's coordinator gained 0.5 GB between the
second minute and the end, and the still one's 0.1 to 0.3. What holds that memory was not traced.

## What is left

- A job that samples make ready takes one more round, as it first scans the newest files.
- A new choice of rollups reads all the files again, and takes its share of the workers from waiting jobs.
- Opening footers and page headers more cheaply saved about 0.4 ms a file. In the whole first build, that
  was lost in the noise.
