# Building and repairing on a large pool

## The problem

No real pool of over 100 had built synopses or repaired them. On 1,000 machines, one is lost every few minutes, so most builds meet a loss. A loss of
5% at once also takes both copies of about 20 of 8,192 shards.

There were three ways to look before the machines were lent. All ran on one machine with a load of 50 to 600 on 32 cores, each once, so only large differences count.

- `experiments/synopses/build_model.py` runs the real coordinator with workers that sleep. It can now lose workers.
- 160 real workers built 2,100 small chunks into 1,024 shards, in three spans, through relays.
- 100 real workers built 20,000 tiny chunks into 8,192 shards, and then lost workers under traffic.

## What did not need changing

| At 1,000 workers, 20,000 chunks and 8,192 shards | |
| --- | --- |
| The model's build, with no loss | Samples at 115 s, rollups at 281 and shards at 421, with its coordinator starved of CPU |
| The coordinator | 121,000 calls, 0.65 GB out and 0.5 GB in. Its front process had 0.9 to 1.3 GB on the real 20,000 chunks. |
| A synopsis | 53 MB, of which 49 are summaries that later versions share. The ledger has only its id. |
| A parcel | 27.4 bytes a row, against 25.0 for 512 shards. Unpacking takes 108 ns a row, against 64. |
| Adding | 40,000 calls to compare copies. A client that meets a silence asks the next coordinator too, but workers hash each file once. |

I first blamed 9 s on one `take` of the summaries. Alone it needs 0.3 s, and the rest was the machine's load.

## A worker that is lost in mid-build

A dealer's loss used to void its whole team's relays. Every writer of every span then stopped, after waiting 45 s for the dead worker. The round ended, the chunks were
dealt again, and each writer asked all of that team's dealers itself.

But a relay that has finished holds the lost dealer's rows, and is still good. Only the stretch that the lost worker relayed needs its chunks. These are the model's
seconds for 260 workers, with one lost at 70 s and one at 150. With no loss it takes 210 to 220.

| | Seconds |
| --- | --- |
| Before | 373 |
| Relays outlive their dealers. Lost chunks are dealt within their team, and a lost relay is made again. | 351 |
| And that is done at once, while other writes go on. All spans' relays go ahead of all writes. | 295 |
| And a relay does not wait for its worker's writes | 297 |

The last row gained nothing here, as the writes that had already begun to fetch from the dead worker were the tail. They wait 45 s. The coordinator knows after 12,
but cannot tell them from writes that have their parcels and are computing. To abandon both kinds would waste more on small pools, where every write has every dealer.

The mending is outside the lane. Inside it, a holder whose two calls both waited for the mending could never have been given its part of it.

## A shard that loses both copies

Every job on shards then scans the files, until the whole table has been read again. At two jobs a second that is more than the pool can do.

| Option | Verdict |
| --- | --- |
| A third copy | It does not fit in the table's own bytes. |
| Count just the lost shard from the files | It reads every file anyway. |
| A few fixed pairs of holders | 500 pairs still lose one in seven of ten such faults, with 16 shards. A dead worker's reads would also all fall on one partner. |
| **Pairs that already share a file** | Chosen. A fault that spares the files then spares the shards. |

| 8,192 shards, 20,000 files | Shards on a pair with no file in common | Distinct pairs | Furthest from a quota |
| --- | --- | --- | --- |
| 1,000 workers, before | 7,653 | 8,018 | 0.71 |
| After | 0 | 5,432 | 0.71 |
| After 20 more losses, one by one | 0 | 5,444 | 0.75 |
| 3,000 workers, after | 0 | 6,381 | 0.90 |

The first placement takes 1.4 s in place of 0.16, off the event loop. A later one takes 0.1.

**This does not make a random loss of 5% harmless.** That takes about 50 files and 20 shards, as before. A pair that loses a file now also loses a shard in one case of four,
where it was one in sixty. Tables on shared storage gain nothing. For those cases, up to four spans are now restored side by side. That was not timed.

## Repair made a new version every few seconds

Each round of repair named its new replicas in a commit. A lost worker's files lie all over the table, so no part of the stored version was shared with the last. Every front
process, planner and gateway then loaded 20,000 chunks again. After one fast worker of 100 was lost, submits rose from 0.3 s to 30 and 44 s.

A replica that is not yet named already counts for the repair. So a commit now waits until the copying is done, for up to 3 ms for each chunk. It does not wait if a file has no other
named copy, or if a worker is draining. The same loss then took one commit, and all 1,000 files had two copies after 41 s. The slowest submit took 11 s, but the machine's load alone had
given 6 s just before.

## Two rebuilds in place of one

A review begins by itself after 30 jobs. An operator who plays a few hundred and then waits for the table pays for a second. `follows_traffic = false` leaves only that one.

A builder's claim also lasts 1 ms longer for each chunk. Some steps held its event loop for over 2 s on 20,000 chunks, and the limit was 5.

## On 496 machines

The provider lent no more than 500. With 10,000 chunks, adding took 26 s, samples 58 more, the first build 396 and the rebuild 249. Nothing failed. But the
first build's chores were only 130 s of the pool.

| Where the time went | What changed | Gain |
| --- | --- | --- |
| One span went alone for 95 s, to prove the design's size | Up to four go together. If the design is too large, they are all merged again at once, which is no slower. | About 55 s, computed from the log |
| Relays waited until all dealing was done | They begin at once, beside the lane's two calls | **None alone:** 247 s against 240 in the model, as all spans were dealt side by side and ended together |
| | And spans are dealt in turn | 209 s against 240 in the model, from the first deal to the end |
| Shedding a column made two merges in series | They run together | About 8 s, from the log |

These changes have not run on separate machines.

**A loss of two machines seemed to rebuild everything,** for 215 s. I first guessed that they shared a shard and a file. They shared neither, and the repair read 31 chunks. But a job had
joined on an id, and the next build of any kind made thin shards and a census for it. That now waits for a review.

**With 25 machines and a coordinator cut off, shards had two copies after 134 s, and files after 112.** Two more machines had just died, so four files and a shard had no copy. A round of
repair that was under way waited 50 s for a source that had gone, and seven commits followed. A round now gives up such a fetch, and moves four times as much. That was not timed again.

Submits took 1 to 5 s in that run. I could not reproduce it: on 48 local workers with 10,000 chunks, the loss of 1,000 files' and 422 shards' copies left them under 0.3 s. The stalls were on both
live coordinators. They began when the lost shard sent jobs to scan every file. Each of some 15 new synopses also cost each planner about 0.3 s, going by 17,000 packs on a faster machine.

The simulation found a placement that stayed uneven. A fast worker was already paired with all that had too many shards, so none could pass it one. It now takes one from a third.

## What a change in the traffic builds again

`experiments/synopses/changing_traffic.py` ran once, on 16 chunks and three workers. Each turn has 300 jobs. The first build took 59 CPU seconds.

| Turn | The jobs' CPU, s | The rebuild's CPU, s | New shards, of 950 MB | New views, MB |
| --- | --- | --- | --- | --- |
| The first traffic | 19 | 93 | 950 | 77 |
| The same kind | 14 | 33 | 0 | 15 |
| Again | 25 | 28 | 0 | 0 |
| More jobs that name a device | 14 | 45 | 472 | 0 |
| All filter by publisher | 13 | 62 | 945 | 0 |
| The same kind | 9 | 23 | 0 | 0 |

So steady traffic rebuilds nothing, and about 25 s are the choice itself. **The first review still builds nearly everything, and a shift in the filters still sorts every shard.** To sort only the newest
spans would slow the jobs that read the whole table, which are the dearest. It was not built. On 496 machines the first review also dealt every span again, as it does for a new column.
