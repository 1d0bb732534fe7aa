# 1,000 machines

**The question.** Does a job's cost stay level as the pool and the table grow tenfold? On 100 machines, two jobs a second had a p95 to ready
of 0.7 s. One machine can run a few hundred workers over tiny chunks, and the simulation 3,000 with no data. Neither has 30 billion rows, 2,000 real links,
or a build whose exchange crosses 1,000 disks.

**Before it,** 20 machines answer a smaller one: do the run's scripts work unattended, and can the compiled loops be carried to new machines?
There is machine time for one large run only, so a fault in a script would cost the answer.

**1,000 could not be had.** The provider refused any cluster of over 500 machines. So the run has 500, of which 496 are workers, and 10,000 chunks,
which keeps 20 chunks to a machine. It answers the question for fivefold, and not tenfold.

## The answer

**A job's share of the pool stays about level, and its time does not quite.** At two jobs a second, p95 to ready went from 0.7 s on 100 machines to 1.2 and 1.4 s on 500. For 600 at once it went from
14 and 20 s to between 25 and 31. A job that must count every shard costs five times as much on five times the rows, so a crowd of them takes as long as before, with relays' delays on top.
Only a job that is ready from a sample gains from a larger pool. Of the 600, about 105 had groups too small for a sample, and they were nearly half of the cost to ready.

## The runs

One pool served them all, and was restarted on newer code with its data kept. Times are seconds to ready, as p50 and p95. [Cells](../design/jobs/cells.md) and [the build](../design/synopses/build-at-scale.md) say what was changed.

| Code | Workers | Two a second | 600 at once | 600 plain | Notes |
| --- | --- | --- | --- | --- | --- |
| df29d3be | 496 | 0.23, 1.17 | 6.2, 31 | 2.4, 8.0 | A busy relay was judged lost, and ten jobs scanned the files. |
| The same, another seed | 494 | | 4.6, 27 | | Thin shards were being built meanwhile. |
| 8e791dc0, the first seeds | 491 | | 5.9, 27 | 2.6, 6.4 | Four relays to a cell. |
| 245746fb, the first seeds | 487 | | 5.6, 25 | 2.7, 5.9 | The shards had been dealt again, by traffic that included this load. So it was not unseen. |
| 245746fb, new seeds | 487 to 484 | 0.22, 1.40 | 4.6, 29 | 2.5, 6.0 | The manual gives these. |

So the changes to relays removed a fault, but **on unseen traffic they show no gain in p95** that stands out from the difference between seeds.

The scan, the ten million groups, the join and the builds ran only on df29d3be. So did 6 jobs a second (0.26, 1.9) and 12 (0.45, 5.9, during a build). The loads of 12 and 18 in the manual ran on 245746fb.
The second test of faults and the load of 24 had 27e6fc44 and 0f2ffd92 added on the coordinators. That load began 25 s after the cut-off machines came back.

The pool costs 0.28 a second when it is wholly busy. The three fast loads cost 0.025, 0.021 and at least 0.012 a job, the last with its dearest jobs cancelled. The capacity in the manual is a quotient of those,
and not a measured steady rate. The plan was to raise the rate until p95 passed 29 s, and loads of a minute were too short for that: two jobs in three need no shard, and stay near a second.

## Faults

| | First test, 8e791dc0 | Second test |
| --- | --- | --- |
| Cut off | 25 workers and a coordinator | 24 workers and a coordinator |
| Also lost | Two machines, by themselves, seconds before | None |
| Files and shards with no live copy | 4 and 1 | None |
| To ready, p50 and p95 | 0.84; over 45 | 0.40, 3.3 |
| Not exact in 45 s | 35 of 240 | 0 of 300 |
| Shards and files repaired after, s | 134 and 112 | 38 and 64 |

The first test's victims had been drawn to spare every file of the first layout, but repairs and the two late deaths undid that. For the second, the live holders were listed first, and one victim was spared.
Both used a partition that was later healed, so the workers did not lose their disks. The 13 machines that failed by themselves did.

**One lost shard is dear.** Every job that needed it counted all its chunks from the files, and so needed the four lost files too, although the other 4,095 shards held nearly all of those files' rows.
Reading only the missing range of the hash from the files would not help, since it takes the same bytes. Estimating with that shard left out would keep such jobs ready early. It was not built.

**Slow submits during repair are not explained.** They took 1 to 5 s in the minute after the cut, in both tests. One machine did not reproduce them, and [loading the table again](../design/files/submits-during-repair.md), which was the guess, costs too little by itself.

## What else it showed

- **Bounds miss together.** In one crowd only 90% held. Nearly all the misses were in a few distinct counts of users that each began with 12 shards from 5 workers, so they probably shared one unlucky draw.
  Six such counts on the quiet pool erred by 0.2 to 0.9%, with bounds of 1.4%. Which shards the crowd's jobs drew was not recorded.
- **A restart sets off repair.** Workers that came back over three minutes, as they compiled, were repaired meanwhile.
- **Preparing took 3 minutes,** against 8 to 11 before on 100 machines. Each machine writes 20 chunks and fetches the rest, and the compiled loops are copied in, which saves 200 s.
- A query whose part on any machine has over 100,000 groups is not checked, so the sample has no wide job and few distinct counts. `large.py` adds one large distinct count, which matched.
- A wrong guess: the likeliest failure was thought to be the build, whose exchange had never crossed 500 machines. It ran at the first try, in twice the time of 100 machines.

## Cutting the power

One kernel cannot show whether writes were synced, so this took ten small machines: three coordinators, six workers and a client, running `faults.hosts` at f494a221 with seed 5201. In 170 s of load the power
of one coordinator was cut, then of all three, then of all the workers, and then of all nine. Each cut dropped the writes that had not been synced, and the programs were started again 3 to 6 s later.

The record has 1,896 jobs, 2,915 snapshots, 593 writes of tables and 33,651 calls, of which 3,269 had no answer. It includes 188 joins by fragments, shards, cells, uploads and views, but no `COPY`, which needs a shared
folder. The checker found no promise broken. This was one run.

**Asked again,** after later changes to the catalog's commits, to `verify` and to early joins: does the same test still find every write synced?
It does. At b7ce4a2c, with seed 6201, the same four cuts fell in 240 s of load. The record has 3,259 jobs, 4,997 snapshots, 938 writes of tables, 301 joins by fragments and 52 recounts. No promise was broken.
