# Early answers for joins and windows

If every join, window and inner grouping of a query goes by one key, its final totals are sums over keys. So the same fragments can run
on some ranges of the key's hash, and the ranges are batches for the estimator of [shard-bounds.md](shard-bounds.md). The rules in `plan/slicing`
prove that the key is kept, and carry up the tree the most that one key can add.

## Ranges are finer than shards

At first a range was a whole shard. With 192 chunks on 16 workers, a retention query was ready in 3.4 s and exact in 9.4, where with no slices it was
exact in 3.5. A few workers joined whole shards while the others waited. Now a shard has 16 ranges, and a job goes on from its first slice only if 15% of the keys should do.

With 48 chunks on 3 to 6 workers of a loaded machine, at ±20%:

| Query | Ready, s | Exact, s |
| --- | --- | --- |
| Funnel | 0.47 | 2.5 |
| Retention | 0.50 | 4.2 |
| Overlap | 0.34 | 1.3 |
| Sessions | 2.55 | 6.7 |
| Spend without bots | 1.6 | 2.5 |

Of 30 queries over joins, only the first three were ready in a third of their time. 146 of the 149 ready bounds held. The last two count
the heavy keys first, which took 40 to 45% of the time of the exact run.

## What had no early answer

[Thin shards](../synopses/thin-shards.md) have since given one to all but the second of these.

- **A series.** Every row of it is a headline row, and nothing tells which days a join can give. So a slice cannot show that it has them all.
- **Inner joins of rows by the user.** One key may add the product of its rows on each side.
- **Click and win rates by the auction.** Shards by the user do not prove that an auction stays in one. By calculation, row samples of one side would
  give about ±3.6% at best. That was not built.
- **Deduplication by an id that has no shards.** One slice of a sixteenth, cut from the files, was built and taken out again. Its bounds held 98.9% of the time. But
  it must read every row, at about 70 ns each. One query was ready in 1.6 s and exact in 4.4, where it had been exact in 2.9. Another was not ready, and took 6.4 s and not 3.4.
