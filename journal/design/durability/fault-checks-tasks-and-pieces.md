# An independent check of task sets, pieces and repair

## The problem

Since 0.3.0, one task set has replaced the retry machines, and one store of pieces the transports. Joins,
windows and the repair of files are new. Their authors had tested each alone, and had changed some fault
tests. This check was made by a reviewer who wrote none of them.

## What was checked

The rig and the checker share no code with `faults/`, and are not kept here. Three coordinators and four workers ran
in their own network namespaces, on one machine with a load of 35 to 50. Clients used Python, raw HTTP and
Postgres. Three tables lay on the workers' disks with `copies=2`, and most of their files had one original. Limits
were lowered so that state was held and reduced on the workers. Faults struck coordinators and workers at once.

| Promise | How the record was judged |
| --- | --- |
| Chunks count once, versions rise, and what was acknowledged stays | By the chunk lists, streams and polls. Each snapshot was read again in the end. |
| The last answer is exact | Against DuckDB, for 32 queries that include drill-downs, large state, joins and windows. Four more, over changing files, were compared with each file's totals. |
| Every accepted job ends, a cancel or a table write stays, and submits are audited | By the final states, an append-only table and the audit log. |
| An answer is fresh or says that it is stale | Against the times at which files were changed. |
| Lost copies are made again | By searching the disks for a mark in each file. A disk was destroyed only once every file had two copies. |
| A purge leaves nothing | A file was deleted and its table purged. Every node's folder was searched for its value, but not inside compressed data. |
| Nothing outlives its job or table | `held/` must empty after the jobs, and the workers' folders after the drops. |

Full and old disks, wrong clocks, slow coordinators, groups and grants were not checked. Few early snapshots had
scanned chunks, so only 18 subtotals were compared.

## Runs

These are all the runs. Exact answers include those on the purged table.

| Run | Faults | Lost data disks | Exact answers | Wrong | Purges | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 1 | 41 | 2 | 411 | 0 | 2 | **Three files lost every copy**, and 66 jobs failed by their names. |
| Seed 1, after the fix | 59 | 5 | 397 | 0 | 4 | No promise broke. |
| Seed 2, with exchanges in two levels | 54 | 7 | 520 | 0 | 3 | No promise broke. |

No purge left its value, and each worker's folder ended with only `worker.json`. The checker also flagged two
refusals that the manual allows: one `Unavailable` at a submit in the first run, after which it was taught to
accept those, and one `Stale` error during an outage in the second. The last run was of 197295a1, so later
changes, such as those to moves and to the checked time, have not met these faults.

## Repair deleted the last copy of a file

One holder lost its disk. The pool made replicas, and the other holder lost its disk 8 s after the first. Until its table
named it, a replica's id was a hash of the originals' stamps. Striking off the first lost original changed
that id, so the replica passed for a stray and was deleted. A replica on the emptied worker itself could not be
named before that strike. On a pinned table that lasts until a refresh, which gave a sure reproduction:
`test_a_replica_that_its_table_has_yet_to_name_is_the_last_copy`.

The id is now fixed before a chunk's holders change. A replica may take the place of its own worker's lost
original, and such a worker ranks last for a copy. Committing the id before each copy would also have served, but
repair would then wait behind surveys, so that was not tried.

## The fault tests that had changed

| Change | Finding |
| --- | --- |
| The simulation's checker found task sets through their dispatcher | **Looser.** A read that awaited only a closed task went unseen. A planted one passed schedule 7, and is caught there now that the check is restored. |
| An ended job's cost may change | Sound, as its state and version still may not. The cost must now be the sum of the bills, and no bill may fall. A guess that no bill has a later epoch than its job was wrong: the loser of two racing submits spends too. |
| Plants followed their code | All 23 are caught by an invariant, as all 22 were in 0.3.0, and none by a crash. "A late read and its duplicate both count" shows as a hang in both. |
| The schedules | The same 500 run, with 31 more. Four in eleven now plan in tiny steps. |
| The exchange's model was eased after a test failed | **The test of steady losses does not show its bound of 1.5.** On four seeds it gives 1.16 to 1.25. If sources must live until all their bytes have come, which errs the other way, it gives 1.69 to 2.30. Real processes gave 1.6. |
| Tests pass `allow_stale=True` | As strict: such answers used to be returned with a warning, and the same rows are compared. The harness's clients in `others.py` and `purges.py` lacked it, so an outage could raise `Stale` in them. |
| A dropped table is purged while a worker is down | The test now expects that worker's good file to be left out until `accept_erased`. 0.3.0 counted it. Answers say that they are stale. |
| A linked disk is written to elsewhere between two purges | This expected failure passes because it now writes the erased bytes again. With its old input the value still returns, as a file that the table never had. |
| Other inputs of the purge tests | Sound. Files are now known by their bytes, so those that must differ were given different rows. |
