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
| A file outlives the loss of its originals | disks.md | `--originals`: the workers' disks are searched for two copies of each file's bytes |
| A grant or a revocation is never undone | promises.md | `--grants` |
| Cells change no answer | cells.md | `--cells`. `phases --cells` now records that its reads went through them. |
| A `COPY` appears whole and once, and leaves no staging | copy.md | `--copies` |
| Purges, backups and lakes' deletes | promises.md, lakes.md | `--purges`, `--restores` and `--lakes`, in some runs |

## The first runs

They used 3 to 5 cores of a shared machine, at a load average of 20 to 700, and 32 chunks of 20,000 rows.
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
| A worker froze for good, with its process alive and its port open. | Very likely libfaketime: see [below](#the-worker-that-froze). | In the harness. The pool had written the worker off, and copied its files and shards again. |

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

## The worker that froze

The worker of seed 5110 had just begun to relay, lost a peer, and seen a paused rider wake. It was also the one under libfaketime.
No stack was taken, so the harness first had to see such a thing.

| Way to notice a freeze | Verdict |
| --- | --- |
| The pool drops the worker | It says nothing of planners and gateways, and a partition looks the same. It now saves stacks too. |
| A `Ping` on a link | It needs a node's certificate, and trusts the product's own code. |
| Connect, hang up one half, and wait for any byte or the other half | Chosen. It works on every port of every process, with or without TLS. |

Two guesses led nowhere. Reading the loops of the relay, tunnels and flow control showed none that could spin. And libfaketime can
deadlock the child of a fork, but a worker's first process does not fork once it has threads.

The library's disassembly showed that its `stat` takes a named semaphore, which a process shares with all its children. A worker
pauses and kills its own executors, and so do the faults. One that dies inside `stat` leaves the semaphore taken. Python's `stat64` is not
intercepted, but Arrow's and DuckDB's `__fxstat` is. So the worker goes on for a while, until its event loop maps a file.

| Experiment | libfaketime as it was | With `NO_FAKE_STAT` | Without it |
| --- | --- | --- | --- |
| No Foresum: a child maps a file again and again, is killed, and its parent maps it. Three runs each. | Froze after 6, 6 and 7 kills | No freeze in 200 | |
| Six workers under eight clients, with busy executors killed for 200 s | Two semaphores were left taken, in 2,838 kills. No loop had frozen yet. | None, in 3,458 | No freeze, in 3,593 |
| The same pool for 110 s. Three workers' semaphores are taken on purpose, and 25 s later a peer is killed. | All three served until the peer was lost, and were then written off. | None froze, and all 381 jobs ended. | |
| Seed 6102: 92 faults, all of clocks, pauses and executors | No freeze | | |

The saved stacks have the event loop in `lock_for_stat`, under `pa.memory_map`, as it keeps a pack that repair has sent. That fits
seed 5110: alive, with its port open, just after the loss of a peer. It is not a proof, as that worker left no stack, and the whole
chain did not recur by itself. The harness now sets `NO_FAKE_STAT`.

**A worker that vanished** in [`benchmarks/load/churn.py`](../synopses/shard-repair.md) is still unexplained. The harness failed a node that exited, but took
any `SIGKILL` of an earlier life for its own, so a later fault could hide a kill for want of memory. It now excuses only the ends that it
causes, and records the exit code. `failover` and `straggler` ignored exits, and half of the benchmark's replacements would have
deleted the log. All three now fail, and keep it. No node exited by itself in any run below.

## Later runs

They used 6 to 16 cores of a shared machine, at a load average of 10 to 170. Each `run` had `--shards --waves --joins --cells` and six
or seven workers. All but 6102 had `--copies --builds`, and from 6103 on all had `--originals`.

| Seed | Analysts | Further options | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6101 | 12 | `--held --recounts --others` | 41 | 1,022 | 1,716 | Clean |
| 6102 | 10 | `--held`; only clocks, pauses and executors | 92 | 1,624 | 2,826 | **Failed**, by the harness: a join had moved |
| 6103 | 28 | `--held --recounts --others` | 60 | 1,314 | 2,362 | **Failed**: `verify`, three times |
| 6104 | 8 | Eight kinds of fault | 40 | 734 | 1,061 | Clean |
| 6105 | 12 | `--held --others --grants --statements --purges --lakes --restores 1` | 61 | 2,207 | 3,205 | Clean |
| 6106 | 3 | Only losses of originals, until none was left | 16 | 753 | 1,130 | Clean |
| 6103 | 28 | As before, with `verify` fixed | 60 | 1,295 | 1,955 | Clean |
| 6107 | 6 | `--held --others --grants` | 21 | 530 | 901 | Clean |

These ran on the release's source, b7ce4a2c:

| Seed | Analysts | Further options | Faults | Jobs | Snapshots | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 6111 | 28 | `--held --recounts --others --grants` | 51 | 766 | 1,291 | Clean |
| 6112 | 6 | `--coordinators 5 --others --grants --statements --purges --lakes --restores 1` | 31 | 1,124 | 1,808 | Clean |
| 6113 | 8 | `--held --recounts --others` | 21 | | | Stopped to free memory, and not judged |
| 6113 | 8 | The same | 43 | 716 | 1,154 | Clean |
| 6114 | 8 | `--held --others`, on loopback with no TLS | 26 | 757 | 1,227 | **Failed**: a job changed version, with the same files |
| 6114 | 8 | The same, with that rule replaced | 26 | 650 | 1,050 | Clean, with 1 such moves |
| 6115 | | `phases --cells` | 18 | | | Clean, with 63 answers |
| 6116 | | `faults.sources --copies 2`, which has S3 | 27 | | | Clean |

No run had a wrong answer, a lost snapshot, a lost write or a lost file, and no process froze.

The simulation played 2,950 new schedules on b7ce4a2c: 1,200 plain, 1,200 with shards, 150 with cells, 100 with both, and 300 of repair.
**One broke**, seed 6130033 with both. With the stand-in mended, it and 299 more of that kind did not.

| Finding | Cause | Fix |
| --- | --- | --- |
| 6103: `verify` said that a file was missing, though it had two live copies. | It asked only the holders that the job's version names. | It asks the present ones. |
| 6103: `verify` said twice that a snapshot's files had gone. | The job had only moved to new holders. | It still refuses, as such a move also takes newer samples, but it says so. The harness accepts and counts that refusal. |
| 6102: an exact join seemed wrong. | Its second table had lost a file, and the job had moved. `table_version` names one table only, so the harness kept to the old files. The answer is DuckDB's on the new ones. | The record has the versions of all a job's tables. |
| 6114: a job changed version while its files' one original holder was dead. Its four snapshots were right, and of the same files. | Probably a move to other holders, which the API documents as `rehomed` and the harness did not know. **That is not proved**, as the record lacked the field. | The record has it. Such a move passes only if it is stated, both sides fit one state of the files, and no scanned chunk is taken back. |
| Schedule 6130033: a job's new owner took scouts' blank runs for counts, and its exact answer would have lacked three of eight shards. | The stand-in gave a blank run one row, and held it. The product's workers send it, and hold no empty run. That was read, and not run. | The stand-in does the same. Nothing in a planner would notice a held blank run, so the product rests on that rule of its workers. |

That schedule broke under only three of six values of `PYTHONHASHSEED`. So with cells and shards, a seed alone does not fix a trace.

## A move to new samples was taken for a fault

`test_no_promise_breaks_under_seeded_faults` failed once on a loaded machine, at 860957bc: a job "says that a move voided nothing".

**Cause.** Once holders were no part of a version, no move was `rehomed`, and the checker came to report every one that was (20a712a5).
A day later, jobs began to move to their table's new samples (9a3d3c27). Such a move keeps the version and all that was counted, so it
is `rehomed`, and rightly warns no client. The checker was not told. It shows only when a job has published and is still scanning as
samples arrive: 1 of that run's 488 jobs.

**The record shows that nothing was void.** The job's three snapshots name one version of a pinned table, and list the same 16 files.
They had scanned 3, 8 and the same 8, and the third, after the move, had samples of the other 8. All three have DuckDB's subtotals on the
first edition of the files. That edition's answer lies within all 96 bounds from before the move, and 47 of the 48 after it, at 95% each.
The job then failed on a deleted file, by its name, as a pinned table's must.

| Option | |
| --- | --- |
| Warn of such a move | It would call bounds void that hold. |
| Accept every `rehomed` | A move to other rows could then go unwarned. |
| **Test the claim** | Chosen. A snapshot from before the move must be on record. Every one that the claim covers must have the same versions, staleness and chunks, and no scanned chunk may be taken back. Snapshots of one version were already held to one edition. |

The same record passes the new check. `test_a_move_that_warns_no_client_must_void_nothing` has each false claim.

## Not checked

- Builds give way to jobs, so at most one of the builder's ended in each run of the release while faults were on. The others ended after the load.
- Cells of their default size, which need 128 workers.
- Most drains were cut short after 30 s of notice, so few were seen to end by themselves.
- A `PIVOT` that goes on as fragments, and the early answers of cohorts and of sessions by day. Sessions by day, a `HAVING` by id and the medians of
  many groups had their exact answers checked, but no log shows which way they were counted.
