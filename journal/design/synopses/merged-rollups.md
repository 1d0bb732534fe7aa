# Merged rollups

## The problem

A rollup had rows for each chunk, so a job's cost grew with its window. On 96 machines the jobs that
scanned nothing took about 2 core-seconds each. That is 20 s of the whole pool for the 340 such jobs in
a burst of 600, against an aim of 5 s. No order of service could meet that.

## Options

| Option | For | Against |
| --- | --- | --- |
| One merged level of six hours, in place of the chunks' rows | Fewer bytes, so pairs of large ids fit | An edge or a removed file spoils a whole span, and covers need rows by chunk. Not built. |
| Blocks of chunk ids | Needs no column | A day's series cuts nearly every block. Used only where the table has no ordered column. |
| **A tree of spans along the time axis, beside the chunks' rows** | Any window takes a few spans | More bytes, and a further step in each build |

The proof that a span suits a query costs no further SQL. The terms are already evaluated at every
chunk's ends, so a running count of their changes tells which chunks suit the buckets together.

## What it gains by itself

`experiments/synopses/merged_rollups.py`, on 500 chunks of 300,000 rows, with rollups chosen from 300 jobs and read
for the 155 of 240 others that they serve. One process on a busy host, one run. Every pair of runs was equal.

| | Rows read, mean | Packs | CPU, mean | CPU, p95 |
| --- | --- | --- | --- | --- |
| Apart | 668,000 | 2.6 | 24.4 ms | 98 ms |
| Merged | 300,000 | 2.8 | 13.6 ms | 40 ms |

A day has only 16 of those chunks, and a quarter of them straddle midnight, so this is near the least
that it can gain. It was not measured by itself on full-size chunks. On 98 machines, with everything else
changed too, a job that rollups served cost about 0.7 core-seconds.

What is left is fixed cost: about 4 ms to translate a plan on each worker, and 2 ms a pack. So reading only
a range of a span's sorted keys would gain little, and was not built.

## What I got wrong

- **Levels above a rollup's own bucket gain nothing,** yet each was tried, and at the top a trial is the whole
  level. Merged packs came to three quarters of the rollups' bytes. The climb now ends with the gains.
- **I bounded a merge by its rows, and forgot their width.** On real one-core machines a wide rollup took over a
  gigabyte, and the failure ended the whole build. It is now added up a cacheful at a time, with texts as
  dictionaries: 610 MB for 3 million rows of 25 columns that do not merge at all. A build goes on without it.
