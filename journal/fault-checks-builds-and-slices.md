# An independent check of scouts, early joins, builds and repair together

## The problem

The fault harness had met joins, shards, cells and `COPY`, but never a scouted top N, an early answer of a join, a relayed build
or the repair of files. It also judged the sampled part of an estimate only by gross error. It could not load a cluster of
real machines with any of these. This check wrote none of the product.

## What is promised, and what checked it

| Promise | From | Checked by |
| --- | --- | --- |
| Chunks count once, versions rise, what was acknowledged stays, the last answer is exact, and every job ends | The brief | The record of every job. Top Ns, early joins and windows are now such jobs, also on tables whose files change. |
| An estimate rests on just the samples, shards or slices that it lists | The brief, cli.md | `--recounts`: `verify` on two early snapshots of each query, after the faults |
| One job a submit; cancels, table writes, statements and audit records stay; an answer is fresh or says so | promises.md | The record, as before |
| Large joins and windows are exact | sql.md | `--joins`, through Python and Postgres |
| A build outlives its workers, relays and coordinator | shards.md | `--builds`, and `phases --cells`, which now deal through relays |
| Lost copies of files and shards are made again | disks.md, shards.md | `--builds`: in the end `system.tables` must show no table short of copies, or with a build held up |
| Cells change no answer | cells.md | `--cells`. `phases --cells` now records that its reads went through them. |
| A `COPY` appears whole and once, and leaves no staging | copy.md | `--copies` |
| Purges, backups and lakes' deletes | promises.md, lakes.md | One run |

## Runs

These are all the runs. They used 3 to 5 cores of a shared machine, at a load average of 20 to 700, and 32 chunks of 20,000 rows.
Each `run` had `--shards --waves --joins --cells --copies`, six or seven workers, and network namespaces.

| Seed | Further options | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- |
| 5101 | `--held --others`, before the harness changed | 27 | 258 | 371 | Clean |
| 5102 | `--held --builds --recounts` | 20 | 529 | 841 | **Failed**, by the new harness, below |
| 5103 | `faults.hosts` on loopback, with `SIGKILL` of one coordinator, all three, all workers, and all nodes | 4 | 201 | 304 | **Failed**: a build stayed delayed |
| 5104 | `--held --builds --recounts --statements --others` | 41 | 886 | 1,467 | **Failed**: `verify` used a copy that had gone |
| 5105 | `--held --builds --recounts`, with no harm to packs | 52 | 453 | 715 | **Failed**: `verify` differed on a median |
| 5106 | `phases --cells` | 18 | | | Clean, with 63 answers |
| 5107 | `--builds --recounts --statements --purges --lakes --restores 1` | 46 | 1,042 | 1,527 | Clean |
| 5108 | `--coordinators 5 --held --builds --recounts --jobs 0`, with no harm to packs | 41 | 619 | 1,006 | Clean |
| 5110 | `--held --builds --recounts --others` | 32 | 364 | 625 | **Failed**: a worker froze, and a window's job then hung |

No run had a wrong answer, a lost snapshot or a lost write. In those runs, 31 top Ns were scouted, 58 jobs counted slices, 100 jobs
were of `COPY`, and 287 estimates were recounted. The first two figures come from jobs' logs, which a killed planner forgets.

The simulation broke nothing in 3,300 new schedules: 1,200 plain, 1,200 with shards, 300 with cells, 300 with both, and 300 of repair.

## What was found

| Fault | Cause | Fix |
| --- | --- | --- |
| After all workers were away for 40 s, two tables said for good that their build was delayed, as no worker was connected. | Their packs seemed lost, and the build for those failed. The packs came back, so no build was due, and only a build clears the message. | A delay or a problem makes a build due, with the same doubling pause as a lost pack. |
| `verify` failed on a missing file that another worker had. | It asked one of the job's holders at random. That one's replica had since gone. | It asks the others. |
| `verify` said that an early median differed. No fault was needed. | Each read gave its own bins, and they were never merged, so the estimate moved by up to a bin with how the reads were split. | Bins are merged. |
| `verify` said that an early distinct count differed. A script found this, by recounting 84 estimates with no faults. | With no key sample, the count is the most ids that any one read saw. It is a true lower bound, but cannot be made again. | `verify` passes over such a count. To send the ids would cost what the exact answer does. |
| A join had columns for its bounds only if its tables had shards by its key. | They came from the plan of its slices. | They follow from the query. |
| A window's job waited for good for a file's one holder, though repair had made a live copy. | A job is moved to a file's new holders when its message says that it waits. A job of fragments said so in other words. | Both messages count. |
| A worker froze for good, with its process alive and its port open. | **Not known.** It had just begun to relay, lost a peer, and seen a paused rider wake. It was also the one worker under libfaketime. No stack was taken. | None. The pool wrote it off and copied its files and shards again. |

The new harness was wrong in three ways. Its builder waited for a build while the load still held the pool, and then made jobs after
the last read-back. It missed the table of a window's subquery, and so held a changing table's answer against the wrong files. And
it failed a recount whose samples a fault had taken, which `verify` reports as such.

A guess that was wrong: a new owner might keep, for reuse, the state of a read that the old owner had narrowed to a top N's winners.
By the code, it takes over only held runs, and those are not kept. That was read, and not run.

## Changes to the fault tests since 0.3.0

| Change | Finding |
| --- | --- |
| The simulation's stand-in for choosing a top N's winners | **Looser than the product's contract.** It checked that every shard was scouted, but not that every other chunk was in. It does now, and a planted bug shows it. |
| `simulation run` | It could not play schedules with shards, so those had met only the tests' seeds. It has `--sharded`. |
| A job may report progress before it warns of its deadline | **Looser.** The old test also showed that the warning came within 2 s. A test in virtual time now does. |
| The upgrade tests ask again after `Stale` | **Looser.** A stale answer was dropped unread. It must now equal the fresh one. |
| Simulated workers' pieces, custody and shard reads; the publishing epoch; the batcher's clock | As strict. They follow the product's interfaces, and the clock is the virtual one. |
| Two planted bugs need reshaped jobs to be met | Sound, but ordinary schedules seldom meet those bugs. |
| `simulation scale` and `prices` | They measure, and check nothing. |
| Joins must run as fragments | Stricter. |

## Not checked

Builds give way to jobs, so only two of the builder's ended while faults were on. The others ended after the load. `verify` still asks only the
holders that a job's version names, and refuses if none is connected. No worker lost its original files. No run had cells of their default size, S3 or grants. The runs kept up to six analysts busy, where the default is 28.
