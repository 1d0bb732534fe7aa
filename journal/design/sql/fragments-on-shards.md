# Running a join or a window on the shards

## The problem

A shard has all the rows of its light keys, yet a window by that key decoded the files and moved every row. Sessions over 17.7
million impressions moved 730 MB.

## The design

The cutter says only which column of its scan each hash key copies. The scheduler decides the rest, so the same graph runs over
files, as `verify` and the fallback need. A first pass sends on the spread rows, and the chunks that are in no shard. Other inputs
are dealt by the same rule. Then one task for each shard makes its light rows itself, and reads what was dealt to it.

Null and heavy keys keep the exchange's own hash of *all* the keys, in partitions of their own. So `GROUP BY campaign, user` runs
on the shards, and a bot's rows are still spread by campaign. Relays, and the splitting of hot keys, needed no change.

Two tables that are sharded by one key do not both stay. Each table's placement is permuted by its own seed, so their shards are
on different workers, and the smaller side moves.

| In one process, with 32 shards | MB moved from files | From shards | CPU from files | From shards | DuckDB |
| --- | --- | --- | --- | --- | --- |
| Sessions | 730 | 116 | 15.2 | 11.7 | 11.3 |
| Frequency by campaign and user | 711 | 36 | 7.7 | 4.7 | 4.4 |
| Conversions with no impression | 232 | 6 | 4.2 | 2.7 | 2.5 |
| Overlap of audiences | 209 | 83 | 4.2 | 2.2 | 2.8 |

The figures from files were taken before the writer's loops were made faster, which is worth up to a tenth of them.

## What went wrong

- DuckDB converts a batch's whole dictionary. With 82,000 ids to a shard, the first pass cost as much as the second. Cutting
  each dictionary to the entries in use, and marking spread rows by a table, took it from 1.5 s to 0.85. It is still up to a third
  of the job, as it decodes every row. Segments that kept spread rows in leaves of their own would remove that.
- Giving each of 32 shards to the freer of its two holders left one of 16 workers with three, in 20 draws of 20. Moves that only
  break even make room for useful ones, and gave every worker two in 19 draws.

## When a shard is lost

One shard could be dealt again from the files, but that reads them all, as the whole job would. So the job begins again on the files.
