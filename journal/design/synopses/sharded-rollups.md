# Rollups of whole days, in the shards

This is their first design. [A later one](few-segments.md) keeps each block in a few shards, sizes them on the shards, and sheds no seconds.

## The problem

On 496 machines, about 125 jobs of 600 read every shard, and were 75 to 86% of the [cost to ready](../../measurements/where-the-time-goes.md).
Perfect scheduling would still have given 5.6 to 7.8 s. They are the jobs that rollups miss: by two large ids, by an id and a latency, or
under `bid_cpm > 5`. A rollup was chosen and sized by the chunk, so a table of 15 billion rows had none denser than one of 15 million.
A prototype with eight rollups of days and hours, picked by hand, cut the cost to ready 1.9 times.

## Where the rows go

| Option | For | Against |
| --- | --- | --- |
| A pack for each day, as merged rollups have | A job calls few workers. | A day by two ids has 18 million rows. No worker can merge that, and the newest day's two holders would serve every job. |
| A generation of shards for each rollup, with as few shards as it needs | The same, and repair needs no change. | Three windows in ten have a ragged edge, of 170 files on average. A stage would need two reads of shards, with two sets of units, and so would its reduces and its salvage. |
| **More segments beside each of the table's shards** | One task counts its part of the totals and of the edge. Placement, cells, hedging, held runs, repair and the fall back to files are as they were. | Every holder is called, however small the rollup. |

That last cost is why **merged rollups stay.** A call costs a worker about 7 ms, which is 3.5 core-seconds on 500 machines, and a job that merged rollups
serve costs 0.7. To replace them would slow 430 jobs of 600. The jobs that sharded rollups take were calling every holder already.

A shard of totals is no sample of the table's rows, so such a job has no waves. It is used only if it should cost two thirds of the other way or less.

## What keeps the bits

- Chunks that begin in one bucket make a block, and a job takes a block whole or not at all. The proof that the buckets suit it is the merged rollups'.
- No chunk is in two spans. I first dealt a broken block's other chunks again beside it. Rows are masked by the block's least chunk, so the broken block would have counted too.
- A state has only the limbs that it needs, but parcels have fixed columns. So spare limbs are declared, and a chunk that needs others is left to the shards.
- A float is a key through bins at multiples of a power of two. The ends are powers of two as well, so no job's constant is stored, and a purge has nothing more to forget.

## The room

The synopses already took all of the table's bytes. These are pool seconds for the jobs that the chunks' rollups miss, by `benchmarks/load/dense.py`.

| On a busy machine, once each | To ready | To exact |
| --- | --- | --- |
| Before | 20.2, 14.2 | 26.6, 19.2 |
| With 5% of the bytes, for which 132 of 833 chunks shed `bid_cpm` | 26.3, 18.3 | 34.9, 22.5 |
| With the room of the oldest seconds | 18.2, 13.6 | 24.4, 17.4 |

A time's seconds are 26 of a row's 139 bits, and two copies of them are 17% of the table. So the oldest chunks now shed those first, and keep their minutes. That also
spares the column that they used to shed, as the table was 4% over its budget before.

Fragments and lists of rows take only whole times from shards. They used to leave no trace in the traffic. Now one of them is enough to end the lending at the next choice, but until then
it scans the coarse chunks' files. `min(ts)` does too, and counts towards the 4% that end it.

## Choosing

The forecast and the greedy choice are the chunks' rollups'. A candidate is sized on eight neighbouring chunks, from the groups that were met once, twice and three times.
A first span of each then shows its true size. These are a day's groups as a share of its 500 million rows, projected from 5 million, beside what the generator's chances give:

| Keys | True | With a constant power | With a falling one |
| --- | --- | --- | --- |
| Campaign, publisher | 1.5% | 2.4% | 1.4% |
| Advertiser, publisher, country | 7.0% | 10.2% | 7.8% |
| Publisher, country, device, format | 1.2% | 2.1% | 1.2% |
| Campaign, latency, country, device, format | 3.0% | 3.7% | 2.4% |
| Publisher, latency | 0.56% | 1.05% | 0.54% |

The old candidates were each job's keys, alone or with every label. With unions of the usual keys they serve more. This is the modelled cost that is left of the misses, apart from those that read users:

| Room | At most 8 rollups | At most 16 |
| --- | --- | --- |
| None | 33.2 | 33.2 |
| 5% of the table | 23.8 | 22.7 |
| 15% | 20.0 | 17.3 |

Each rollup is one more pass over the files, at 150 to 400 ns a row, so there are eight. One pass for all would share only the decoding, which is a sixth of that. The kernel for many groupings was no quicker for one.

## What it gains

**The aim was a third of 0.5.0's p95 and half its cost to exact. Both were missed.** These are from `benchmarks/load/dense.py` on a quiet machine, in turn, on unseen seeds. The new
code also had other changes to waves and queues. Every answer matched DuckDB's, and 1,579 of its 1,595 bounds held.

| 0.5.0, and now | p95 to ready, s | Pool seconds to ready | To exact |
| --- | --- | --- | --- |
| Seed 11 | 9.11, 6.55 | 13.6, 11.3 | 19.0, 14.9 |
| Seed 12 | 6.34, none | 9.4, none | 13.3, none |
| Seed 13 | 9.49, 7.95 | 10.8, 10.7 | 13.7, 12.8 |
| Choosing again, s | 103, 199 | | |

The new code's run of seed 12 passed its limit of 200 s, where the others took 130 to 178, and its output was lost. Each later run then began by choosing again, which took the others 8 to 35 s.
That is the likely cause, but it was not shown. The benchmark now chooses only once.

**By themselves they saved a tenth of the bytes.** This is one cluster with and without them, on a busy machine, under a second kind of drill-downs. Costs in time differed by less than their noise.

| A crowd's misses | Jobs | MB without | MB with |
| --- | --- | --- | --- |
| Served by a sharded rollup | 49.5 | 877 | 200 |
| Distinct counts, and groups by user | 64 | 3,199 | 3,224 |
| Other keys, or a constant of their own | 61.5 | 1,150 | 1,151 |
| Other sums of `bid_cpm` | 9 | 1,126 | 1,126 |
| `min(ts)`, from the files of coarse chunks in both | 0.5 | 208 | 209 |

The prototype's 1.9 went to four things:

- **Density.** No one table of 100 million rows is as dense as one of 15 billion for every set of keys. This one is for two ids, and is twelve times thinner for one id with labels. The prototype
  made each rollup from other rows. Given chunks of full size, the chooser's model serves about 57 of 183 misses and halves the cost of those that read no users. That was not run.
- **Room.** The rollups took 5 to 8% of the table, where the prototype's had 11%. An exact sum of doubles takes 75 bits a row, so it seldom fits. Once, a large one proved
  a little too large and was dropped, which left about half of the room unused. Choosing once more after the first spans should mend that, and was not built.
- **Hindsight.** The prototype's were picked for the crowds that it played.
- **Users.** Half of the bytes are for jobs that no rollup can serve. They need bitmaps, which were not built.

So tables get them only from a billion rows, and the benchmark scales that limit with its table. No real table of that size has had them yet.

## What I got wrong

- **A block's first moment, as the time of its first bucket.** It has microseconds, so a column with two values took 25 to 38 bits a row. A round moment inside the block takes 2.
- **Counts as their difference from the rows.** That is zero where nothing is null, but took 11 to 17 bits where most values are. Such measures keep their counts.
- **A least share of the budget,** at the cost of any column. See the second row under [the room](#the-room).
