# A query that exhausts memory

This is the design of release 0.1.0, and its experiments ran on that. [executors.md](executors.md) has
what replaced it.

## The problem

DuckDB's `memory_limit` does not cover expressions or Arrow results. With a limit of 1 GB,
`max(length(repeat('x', 1000000000 + n)))` took the process past 2 GB. Watching the process and
interrupting it cannot work, since one block of 2,048 such rows is two terabytes.

## What was tried

| Ceiling by `RLIMIT_DATA`, and | Four greedy queries | An ordinary 6-million-group query afterwards |
| --- | --- | --- |
| nothing else | each failed cleanly | **failed**, with 264 MB resident |
| `retain:false` for DuckDB's jemalloc, and Arrow's system pool | each failed cleanly | ran |

The kernel counts address space, and jemalloc keeps what it frees. So the first try left a worker
that was alive and could run nothing. Arrow's default pool also reserved 1 GB on first use.

Giving address space back costs little: small queries were unchanged, and spend by user took 167 ms
a chunk against 161 (`experiments/sql/batch_sizes.py`). The system pool spent up to 0.3 s more in the
kernel on a 3 s batch of 7 million groups. A process for each query was not built.

A step can also run out because of the query in another slot. So a batch is halved, and a single
chunk tried twice, before its job fails.

## A worker's footprint

With 100 workers forked from one parent and six planners, an idle worker used 0.06% of a core and
9 MB (PSS). After sampling a small table and ten jobs it held 99 MB. Arrow imports pandas, if that is
installed, for its first array: 24 MB and 170 ms in every worker. Doing so before the fork brought
it to 68 MB. Calling `malloc_trim` when idle gained nothing (70 MB) and was removed.
