# Large state streams through files, in stages sized by bytes

## Problem

A distinct count of users by campaign, over 600 million pairs, killed workers of 512 MB, and took
27 s against DuckDB's 8 on workers of 2 GB. There were four causes.

- There were always 64 or 128 partitions, and a reducer held three whole ones in memory.
- A plan with an integer key was cut by that key, so the largest campaign was one partition.
- Every pair carried the columns of all the other aggregates.
- A quantile's values all went to one worker, and sorts and windows to the coordinator.

`large-state.md` has the design that this replaces. Its finding still holds: cut first, and group in
cache.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How many partitions? | Guess before the scan; a block for each of thousands; one block in order of hash, with an index | The last. Tasks are sized after the scan, from real bytes, and a partition is one slice of a block. |
| Push or pull? | Push to reducers while scanning; pull afterwards | Pull. A lost reducer then costs one task, where a push would cost every scan or a second copy. The price is that moving does not overlap with scanning. |
| Memory or files? | Keep runs in memory up to a share; always files | Files. Executors are other processes and may be killed, and the page cache is the memory. |
| A partition that is too large | Tell the planner, which splits the task; cut it again on the worker | On the worker. It needs no protocol, and also covers a worker that is smaller than the planner thinks. |
| Cut pairs by key or by value? | By the plan's key types, as before; always by both | Both, with a second stage where the totals are large. No skew is left, and unique keys pay at most twice. |
| Quantiles | Brackets from a sample, checked afterwards; a histogram of leading bits; intervals | Intervals. Their brackets are certain, so there is no second try, and they suit times as well as prices. |

These were settled by the reasons given, and the other options were not built.

## Roofline

For a pair of a campaign and a user, taking a core to be 3.5 GHz:

| Step | Bytes through memory | Least nanoseconds | From |
| --- | --- | --- | --- |
| Decode two columns | 10 read, 12 written | 16 | DuckDB taking their maximum |
| Hash and put in order | 12 read, 10 written | 5 | a compiled scatter to 256 places |
| Write, serve, send, spool | 10, copied eight times | 16 | 5 GB/s a copy |
| Put in order again, and find in a table | 20 read, 10 written | 12 | the scatter, and a table in cache |
| All | about 230 | 49, or 170 cycles | |

## What each change gained

From `experiments/sql/large_state_costs.py` on 16 reference chunks, in nanoseconds of CPU a row, without
the network. Other work kept the host's 32 cores between half and doubly busy, so single figures
are good to about a fifth. DuckDB took 200 for the first on the same host, with 8 chunks.

| Distinct users | Streamed, in NumPy | Compiled loops, compact keys | A table for each partition, dense keys | Text loops |
| --- | --- | --- | --- | --- |
| By campaign | 296 | 246 | 145 | |
| By country | 582 | 259 | 194 | 148 |
| By hour | 474 | 300 | 170 | |
| Of all rows | 175 | 117 | 98 | |
| As text, by device | 1,066 | 814 | 702 | 482 |
| A median by region | 444 | 217 | 160 | |

NumPy's ways remain as the twins of the compiled loops: set `loops.LEAST_ROWS` high to compare.

End to end, on 512 chunks with 16 workers of 512 MB and a quiet host, the loops and compact keys took
the count by campaign from 15.1 to 16.7 s down to 9.3 to 9.6, where DuckDB took about 8. That is 220
ns of CPU a row, with the network and the coordinator, or four and a half times the roofline. In one
process it is 145, so most of the rest is outside the loops. It has not been profiled there.

## Wrong guesses

- I expected NumPy to come within a third of compiled loops. Putting 4 million rows in 4,096 places
  took it 37 to 44 ns a row against 14, and numbering 21 to 28 against 7.
- Packing a pair in one word and sorting it took 15 to 19 ns, no better than a scatter and a table,
  and it needs ids of under 53 bits. It was not built.
- One compiled hash table for 100,000 rows gained nothing at first. With every core busy it missed
  the cache, until the table was made small and reused for each partition.
- Importing numba in an executor cost 0.7 to 1.8 s. It also loads SciPy's BLAS, which spun for ever
  under the memory cap when its threads were not limited. Executors load object code instead.
- Half the cost of holding a small run was calling DuckDB to hash a few texts.
