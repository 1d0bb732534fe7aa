# Building once, and within the disks

## Two builds for one choice

On [130 machines](../../measurements/sharded-rollups-and-relays.md), choosing again took 690 s. The thirtieth job of a burst began a build of 410 s, and `wait()` then began one of 367 for the other 570. Both sorted every shard.

| Option | Verdict |
| --- | --- |
| Ask for 500 jobs | A table with 100 jobs a day would go unaided for a week. |
| Wait for a lull | A busy pool has none. |
| Let `wait()` accept the running build | It promises a choice from the jobs so far, and those 30 were a poor guide. |
| **Half of the new jobs must be as old as a build takes** | Chosen. It at most triples the wait for a good choice, and 2,000 new jobs end it. The oldest job's age would not do, as one early job would count for a later crowd. |
| **Give up a build once four times as many jobs have come** | Also chosen, for a crowd that follows a trickle. A choice from 500 jobs, or for someone who waits, is always finished. |

A build is taken to last ten readings of the table, which is 215 s for the runs on real machines. They took 235 to 255.

A further `wait()` rewrites only what a new choice changes. On parcels, the rest of a burst took a choice of 7 s, and rewrote nothing.

## Where one build's time goes

| On 130 machines | Took, s | Tasks' CPU, over the pool's 52 cores | Idle |
| --- | --- | --- | --- |
| The first | 235 | 137 | Half, from 24 to 48 s. The slow classes, after 185. |
| Choosing again, without sharded rollups | 180 | 106 | Nearly all, after 140, while rollups were merged |
| Sharded rollups | 187 | 96 | The first 23 s, and much of each step's end |

While shards are written, the fast and standard classes have full cores, of which tasks get 20 to 30%. The rest moves bytes. A fit over the four classes gave 1.8 units for a written row and 0.45 for a held one, on 85% of a core.
So a writer is now charged 2.1 in place of 1.5, which should move about 5% off the end. That was not run.

The chunks' rollups take 730 ns a row on a busy machine, for fifteen. Grouping is 28% of that, adding 19%, staging 16%, finishing 15% and decoding 13%. Nothing stood out, and nothing was changed.
**So choosing again is not halved.** It must sort every shard and read every file, and each of those is about half of its CPU.

## The disks

A merge keeps the old segments until a sweep, and dealing keeps parcels too. With four spans at once, a review of the dense table peaked at 1.99 times its bytes. Dealing all its spans again would take 2.5.

Each turn now takes only the spans that fit within twice the table, counting what the last turn replaced. I first filled each turn to the brim. The next must make at least one span, and so went over. A turn now leaves room for that one, once its own parcels have gone.

The rule does not count these:

- **Relays' copies of parcels,** on over 200 workers. A first build there should peak at 2.06. To hold back its third span would cost a minute, as all three end together.
- **A span that alone does not fit,** as when a table of few spans gets another key.
- **A third copy of the shards,** which is outside the budget too.

## Two faults of that run

- **A live holder had no such pack.** The path was on the reader's own disk, 16 to 21 s into the job. A pack that is fetched for a task is kept only in memory, and the least lately used goes first. So it could go while the task
  waited its turn, and nothing else that I found removes a wanted pack. Such packs now go last.
- **Transfers failed with `PiecesMissing`.** There were 114, and no job's log has a failed task for any. A fetch whose task has been recalled ends as if its pieces were missing, and that was logged. It no longer is.

Neither was reproduced on a cluster.
