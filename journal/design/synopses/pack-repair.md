# Synopses follow the pool

## The problem

Only a build changed a pack's holders. It began 15 s after a loss, waited 10 s more, and could not begin beside another build. A
drain handed nothing over. New workers held no packs after two minutes, and two survivors of steady losses held 105 of 169. A
chunk's work goes to the worker that has its block, so doubling a pool gained little.

## The choices

| Option | Verdict |
| --- | --- |
| Repair within builds, sooner | A build takes minutes on a large table, and has the table's one claim for that long. |
| Hash each pack to its holders, and store no names | Right in the end, but every planner would have to know who has a copy yet. That needs cells. |
| **A loop beside the builds, which copies and then commits new holders** | Planners are unchanged. The choice of moves does no I/O, so a cell can run it later. |

Only the last was built. It shares `placement.plan` with the repair of files: fewest copies first, and other hosts first. Shares are
evened out greedily and not by hashing, as a worker has too few blocks for a hash to share them evenly.

Three rules keep builds, sweeps and repairs from undoing each other. A build's commit keeps the holders that a repair has changed
since. A sweep spares any copy of a pack that is not on the disk where it should be. Shares are evened out once for each change of
the pool, and only if some worker has under half of its own.

For 25,000 packs on 3,000 workers, choosing the moves takes 0.4 s, and 0.9 s if the pool doubles or 30% of it leaves. The last took
8 s until the emptiest worker was kept in a heap.

## Measured

    python -m benchmarks.load.churn FOLDER --workers 8 --machine slow --chunks 64 --rows 500000

That is 8 workers, not 40, on a machine that was busy with other work. Each run was made once, at a job a second, with 40 to 45 s of
calm. No job failed, and every exact answer was right. A drain took 3 to 7 s.

| p95 to ready, in seconds | Calm | While all are replaced |
| --- | --- | --- |
| One every 15 s, half with no notice; shared files | 5.4 | 4.0 |
| The same, with the files on the workers' disks | 3.7 | 3.2 |
| Waves of three, with notice; files on the workers' disks | 2.8 | 4.7 |

The calm figures rest on about 42 jobs, so a difference of a half is noise.

| Doubling, with shared files | Jobs a second | Gain |
| --- | --- | --- |
| 5 to 10 cheap workers, 12 million rows, rounds of 40 jobs | 3.0 to 4.2 | 1.42 |
| 4 to 8 slow workers, 32 million rows, rounds of 40 | 2.3 to 3.7 | 1.59 |
| A pool that had those 8 from the start, rounds of 40 | 4.1 | 1.77 |
| 4 to 8, rounds of 120 | 2.8 to 4.8 | 1.74 |

## What failed

- The first benchmark let 16 clients ask freely. Long jobs piled up behind short ones, and the rate swung from 2.4 to 0.4 with no
  change of the pool. The small table also had its synopses chosen again meanwhile, which gave packs to the new workers of the old
  release. So the benchmark now asks in rounds, and holds the choice of synopses still.
- Rounds of 40 took little longer than their longest job, so the pool idled at the end of each. They were made three times as long
  after the first two rows above had been measured.

## Left open

A block has one copy, so a crash still costs a build. The blocks of a `workers:` table move only among their files' holders, and
files are copied only when short. So doubling the pool should gain little for such a table. That was not measured.
