# The cutter hashes by default, and leaves choices to the scheduler

## Problem

Broadcast is the fastest join if one side is small, and fatal if it is not. A partial aggregation saves nearly all bytes
if keys are few, and is waste if they are unique. The catalog knows row counts, the ranges of integers, and the values of
columns that have few. It knows nothing of what a filter keeps.

## Decision

The cutter broadcasts or gathers only what is small if no filter removes a row. Everything else is hashed, and the graph
says what else would be right: `may_split`, `spreads_nulls`, a `KeyFilter` and `passing_sql`. The scheduler chooses among
those by measured bytes. Guesses at filters only choose which side of a join filters the other.

## What was tried

- **16 MB as small.** It sent 5.7 MB of clicks to each of 24 tasks, where the scheduler could have chosen. It also forgot
  that a gather gets each task's partial groups. Small is now 2 MB, and partial groups count once for each task.
- **Hashing `count(DISTINCT b) GROUP BY a` by `a` alone if `a` is wide.** It saves an exchange. But a range is only an upper
  bound: a few advertisers with 64-bit ids look wide, and would put all rows in a few partitions. It was dropped. A subset of
  keys is used only where a later join or window needs that subset anyway.
- **Copying null keys to every partition for `NOT IN`.** The exchange would need a mode for it. A one-row summary that is
  broadcast says the same: whether the list has a row, and whether it has a null.
- **An exchange for `UNION ALL`.** Each arm is a fragment that also runs the row-by-row steps and the partial aggregation
  above the union, and one input reads them all.
- **Partial top N for every `QUALIFY`.** It is done only where the partitions are known to be few. For a deduplication, whose
  keys are nearly unique, it would sort everything twice.

`calendar LEFT JOIN log ON` a range has no key, and must keep the small side. It reads the log twice: once for the inner
join, and once to find which days matched. The alternative sent the whole log to one task.

## Cost

With each fragment as one task in one process, and no exchange, the CPU against DuckDB's was 0.7 to 2.8 times on 30 journeys
over 3.2 million impressions. On TPC-H at scale 1 its geometric mean was 1.6 times.
