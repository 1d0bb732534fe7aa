# A build waits for its busiest worker

## The problem

On [496 machines](../../measurements/the-full-run.md), with one original of each file and `copies=3`, the first synopses took 911 s where their CPU needs 144. Choosing again took 866.

**The rule that bounds the disks was blamed, and was not the cause.** A first build's spans need at most 1.85 times the table, and may take 1.93. On 130 machines all three began together, and ended after 122, 220 and 272 s.
The log now gives each span's phases, when half and nine tenths of a step's tasks were done, and its last three workers. It showed this:

- **Each span waited for a fast worker.** Such a worker has 2.5 even shares of the originals, sends them out, and receives five shares of replicas and its part of three copies of the shards. Each byte costs about 14 ns at each end.
  That left its executor 10 to 20% of the core, and a chunk took it 5 to 10 s in place of 0.9.
- **Nobody could relieve it.** A build kept the holders that its table had at the start, so it never read the replicas that were being made.
- **Lone and last tasks went to the fast class too,** and took two to six times as long as on an idle machine.

## What changed

`experiments/synopses/build_model.py` runs the real coordinator on 496 workers that sleep. It now makes replicas, charges senders, and can choose again. It shows the same pattern, at about two thirds of the real times.
Each row is one run on a busy machine, and has the rows above it. Differences under 30 s are noise.

| The first build, from its first deal | Dealing ends, s | All ends, s |
| --- | --- | --- |
| Before | 468 | 588 |
| A build follows its files' holders. A worker that has proved slow leaves the last files to others, and relays and writes less. | 254 | 465 |
| Last tasks go to the tenth that have proved quickest. A level of merges is one step if there is a worker for each pack. | 249 | 436 |
| A build's copies give way to its reading and choosing | 251 | 459 |

The last row gave 430 without the one above it, so the model shows no gain. It is there for a real fault: a choice of rollups took 60 s in place of 10, on a worker that was fetching sorted segments.

| Choosing again | Seconds |
| --- | --- |
| Before | 671 |
| Totals are written ahead of the next spans' dealing, and up to ten spans are under way, within the room of one dealing of the table | 606 |
| With the first table's last two rows, and each span of totals on its own fastest holders | 597 |

If a new column has every span dealt again, the rule on disks did make them go singly, as it kept room for parcels that would have gone. Two now go together where they fit. The shards then ended at 352 s, against about 380.

**On 130 real machines** the first change of each table took the first build from 363 s to 323, and its dealing from 272 to 189. Choosing again rose from 276 to 333, with that slow choice and with totals written by slow workers.
The later changes answer those logs. `benchmarks/load/dense.py --fold 20 --workers 16` did not change: it chose again in 26 s, and then in 25 to 27. One of the three earlier runs passed its time limit.

**On [496 machines](../../measurements/the-second-full-run.md),** with all of these, the first build took 304 s after its samples, and choosing again 421. That is one run, on other hosts than the first.

## What failed

| Tried | Result |
| --- | --- |
| Leaving the last tasks to the one quickest worker | It did them all in turn, and packs took 80 s in place of 25 to 50. |
| No relays for totals, which have few writers | 677 s against 606, and every worker had a link to every other. |
| Dealing on a worker while it writes totals | No gain |
| Replicas of the newest files first, as those are dealt first | 490 s against 465. From opposite ends, a worker sends the files that it will not deal. |
| First replicas give way to dealing, for up to 5 s at each end | 390 s against 436, but files wait longer for their second copy. It was left out. |
| Making replicas and shards flatter than the speeds | Not built. Here it would gain only because a throttle does not slow the moving of bytes. |

## What is left

**The aims of 200 s for all, and of half for choosing again, are missed.** With three copies a fast worker moves about 20 GB, which is over 300 s of its core on 496 such machines. Two thirds of that is the first replicas.

Choosing again already keeps [what a choice leaves unchanged](build-at-scale.md#what-a-change-in-the-traffic-builds-again), but the first one leaves nothing. It sorts every shard, reads the files for new rollups, and reads them
again for each sharded rollup. Those last are half of its CPU.

Samples were not changed. With one original, their reading lasts as long as the slowest holder's: on 130 machines half was done after 11 s, and all after 42. The two steps that write packs took 9 to 12 s there, and I put them at 35 on 496.
That is in step with the peers that each writer must dial, but it was not traced.

Shards and replicas are still placed by speed, and not by free room.
