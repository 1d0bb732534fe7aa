# Building shards

## The problem

Blocks were made where their files lay. Shards need every row moved to the worker that holds its key, on pools of up to
1,000 workers, while workers die and jobs run. They must then follow a table whose files come and go.

## Moving the rows

A chunk of 2 million rows gives each of 1,024 shards 2,000 rows, and each of 8,192 only 270.

| Option | Verdict |
| --- | --- |
| Arrow batches, as a job's exchange uses | Not built. A batch costs tens of microseconds at each end, which I put at 100 ns a row for 1,024 shards and 700 for 8,192. |
| Fixed records, with each value cut to the bits that its parcel needs (chosen) | One compiled call takes a part apart. On the ad log, packing took 49 ns a row and unpacking 66. |

Parts are numbered by writer, so one fetch gets all of a writer's shards from one dealer. That is still n² fetches. Past
200 dealers they form √n teams, whose members relay. With relays forced on 64 workers in one process, a span took 1,024
fetches in place of 4,096. No pool of over 200 has built shards.

My first relay copied each parcel's parts as they were. That cut the fetches, but each writer would still have opened
12,000 parcels a span on 20,000 chunks, and the coordinator would have listed 20 million ids. Relays now repack.

That first relay also had a bug: when a dealer died after relaying, its rows came twice, from the relay and from the new
dealer. The build compares the rows dealt with the rows stored, so it refused the span, and the test that kills a worker
at each step showed it.

Blocks of packed columns later replaced the records, and relays no longer repack: see [build-pipeline.md](build-pipeline.md).

## Spans

One segment for each shard would be rewritten for every new file. One for each chunk would put 160 million in the
catalog. A span is the middle way, and its size is set by the memory for sorting one segment. An append of 5,000 rows to
32 shards took 0.46 s of one core under a profiler, nearly all of it the fixed cost of 32 segments.

The catalog says who *should* hold a shard. I first meant to drop a holder that missed a span. Then a restart during an
append would have cost a copy of all its shards. Now a span is published once each segment is on one holder, and repair
copies just what is lacking.

## The key

| Guess with no traffic | What went wrong |
| --- | --- |
| The column named like an id that has the most values, and repeats | With each file present twice, it took `auction_id`. An order's id in a table of order lines would do the same. So an id whose values come back in distant chunks goes first. |
| The same, or else a text column | On the parcels it took `merchant`, with 5,000 values, because `recipient` is not named like an id. So few keys also make shards poor samples. |
| Any integer or text column, scored by its values, with a factor for the name (chosen) | It takes `user_id` and `recipient`. At worst it takes an amount, which deals about as well as chance. |

The catalog lists heavy keys by 32 bits of their hashes, so it holds no user's id. There were up to 1,000. Each adds a row
to every group of a distinct count, so there are now 256 at most.

**A table of over six billion rows got no key at first.** A guessed key needed 500 values for each shard, which is two million at 4,096 shards. But the estimate from some 30,000 sampled rows is a lower bound, and gives 0.8 million for the ad log's
ten million users. So [on 496 machines](../../measurements/the-full-run.md) distinct counts could not be early until traffic had asked for the key, and every row had been dealt again. That is inferred, as the first catalog was not kept. On 130 machines, with 1,024 shards,
the guess passed, and none of the same load's distinct counts took over 9 s. A quarter of a million values now do for any table. A deeper sample would not have cured it: 500,000 rows show 3.2 million, and the need grew with the table.

## Columns and order

All columns of the ad log but `auction_id` take 20.25 bytes a row, and two copies have room for 20.85. A trial segment of
sampled rows said 21.8, so `bid_cpm` was dropped though it fitted. For a text key the same trial said 2.0 bytes where 3.95
were needed. So the first choice is now hopeful, and the first span's real size corrects it. Dropping a column then reads
no file. Keeping times to the minute would have saved about 3 bytes, but every reader would have had to prove that minutes
will do. A smaller format made it unnecessary.

That left a cliff. On 250 chunks a copy took 0.477 of the table's bytes. Traffic grew the rollups from 0.03 to 0.07, and
`bid_cpm` was dropped from every chunk. Letting stored shards overrun by 6% only moved the cliff, and broke the budget. Now
the oldest span is split on its holders, and just enough of its chunks shed the column.

A table of bids in 9.4 bytes a row of Parquet needs 16.5 as shards, and gets none. One copy would fit its main columns.
That was not built, as placement and repair assume two.

Jobs were first weighted by the share of chunks that they did not prune, as they were for blocks. That was wrong for
shards, where only the order prunes: filters on time got a quarter of their weight.

Key samples and deep row samples stay. On 32 chunks of the ad log, a coarse distinct count was ready for 84 to 121
micro-dollars from the key sample, against 248 to 525 from shards. A skewed sum took 30 to 48, against 300 to 700.
