# Large state is cut first, grouped in cache, and folded once

## Problem

Two things make millions of groups slow: merging each new run into the whole total, and hash tables
that miss the CPU's cache on every row. Figures are from a 32-core machine that others were loading
heavily, so compare within a table only.

## The naive chain beside ours

From `experiments/sql/naive_remerge.py`, in CPU seconds. Each stage brings 40,000 rows, 25,000 of them
new keys.

| Stages | Groups | Partitioned (workers) | Tiered (planner) | Naive re-merge |
| --- | --- | --- | --- | --- |
| 25 | 640,000 | 0.09 | 0.12 | 0.25 |
| 100 | 2,515,000 | 0.23 | 0.54 | 3.37 |
| 400 | 10,015,000 | 0.87 | 4.73 | 252.34 |

Four times the work takes the partitioned fold 2.6 and 3.8 times as long. The tiered fold does a
linear amount of merging, but its one table outgrows the cache and then moves to DuckDB, which can
spill; that step cost it 8.8 times. The naive chain pays the same step on top of its square.

## Grouping a wide scan

Letting DuckDB group each batch and then cutting the result took 1.6 to 2.5 times DuckDB's own time
end to end, since the grouping alone costs as much as DuckDB's whole query. Reading the rows costs
under a quarter of that. So rows are cut into the job's partitions first, and each partition is
grouped in cache: 112 ms a chunk against 254 (`experiments/sql/wide_grouping.py`, ten chunks of
`spend_by_user`).

Ways to group, in milliseconds:

| Way | 23 million rows in 64 partitions, with sums | 11.6 million rows in 32, numbering only |
| --- | --- | --- |
| DuckDB | 1,088 | |
| Arrow's `group_by` | 854 | |
| Arrow's `dictionary_encode`, NumPy's `add.at` | 733 | 316 |
| **scatter and gather in NumPy** (`fold/numbering.py`) | | 148 |

A wrong guess: packing key and row number in one word and sorting. NumPy's sort took 55 ns a value
here, more than a hash table.

Cutting first does not always win. It was 18% to 27% slower with only 300,000 groups, and level on
long text keys. A worker uses it once a job's runs have proved too large to send.

Two smaller gains: counts and sums travel in the narrowest integer that holds them, 15 to 17 bytes a
group instead of 32; and sums that fit reach DuckDB as BIGINT, as its cast from DECIMAL(38) was most
of the cost of finishing a partition.

## End to end

64 reference chunks, 4 workers against DuckDB on 4 threads, three runs each, in seconds:

| Query | Group, then cut | Cut, then group | DuckDB, beside the last |
| --- | --- | --- | --- |
| top_users | 1.96 to 2.73 | 1.15 to 1.31 | 1.13 to 1.25 |
| spend_by_user | 4.73 to 5.13 | 3.32 to 3.51 | 3.55 to 3.90 |

51.6 million groups with a count, on two workers of 2 GB, took 4.9 s and peaked at 975 MB a worker.
With two sums and a maximum, one sum of floats, a worker peaked at 2.3 GB while batches were bounded
by rows, and at 1.9 GB bounded by cells. They now end at a number of bytes (`wide-memory.md`), and a
like query on 60 chunks peaks at 1.7 GB. Its scan costs about twice DuckDB's whole query, since its
floats must be grouped chunk by chunk first.

## Limits

That design had one round of reducing, with whole partitions in memory. An ungrouped median of 36
million doubles took 9 s on one reducer against DuckDB's 2.6, and ordering 19.7 million groups on the
coordinator took 26 s. `streamed-state.md` replaces it.
