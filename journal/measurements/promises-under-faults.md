# The promises, checked from outside while nodes fail

**The question.** Does the system keep what the brief and the manual promise, in the features that came after 0.5.0 too? A model that
wrote none of the product listed the promises, recorded clients under faults, and checked the record. It began with what the
[fault harness](../../docs/internals/testing.md#what-the-harness-does-not-check) and earlier checks had left out.

## The method

Three coordinators and six workers in three zones ran on four cores of a busy machine, each with its own address, TLS and tokens. A SeaweedFS
server was both a table's source and the `synopsis_store`. The tuning gave a table of 600,000 rows shards, waves and sharded rollups. Its files were
added, rewritten and deleted throughout. Nine clients ran at once: two readers in Python, one over Postgres and one over plain HTTP, a writer and a reader
of an announced table, a changer of files, a granter and a purger.

Faults were dealt from a deck of 21. A coordinator or a worker was killed, paused, cut off, cut off one way, cut from half of its peers, or given an old or an
empty disk. A zone was cut off with a coordinator, or lost with its disks and files. All workers lost their synopses, and all nodes were killed. S3 hung,
reset every connection or dropped a tenth of its traffic, for 12 s or for longer than `max_age`.

The oracle was DuckDB, over each state that the files had had. Floats were summed as 128-bit integers and rounded once, so they were compared bit for bit.
The checks caught both bugs that were planted to try them: a blindness to new files, and a commit that ignores a racing write.

## The promises, and the outcome

These are the totals of three runs, with 49 faults, between 13080e6b and 1dfc9dac. One run had cells. **No promise was broken in them.**

| Promise | What was checked | Count |
| --- | --- | --- |
| A snapshot lists each chunk once | Its paths were those of one state of the files | 3,161 snapshots |
| Versions only rise, and ready stays ready | In Python's streams. HTTP streams were resumed on random coordinators, which were also asked for the newest. | 4,516 snapshots |
| An acknowledged snapshot stays | Read back after all the faults | 1,313 |
| The last answer is exact, and a float sum has the same bits by any route | By Python, Postgres and HTTP. 944 of Python's came from sharded rollups. | 3,577 |
| Late or refused, never wrong; a repeated `PUT` makes one job | Every accepted job became exact, no node ended by itself, and `wait()` returned in the end | All jobs |
| An answer is at most 30 s or `max_age` old, or says so; it heeds `checked` and each refresh | Against the times of 60 changes | All answers; 6 were stale |
| `on_limit="best"` gives an estimate that says so, or an error | Postgres's answers with no notice had to be exact | 273 in Python, 358 over Postgres |
| An announced file counts, and outlives its zone | No answer lacked one, and none was short of copies in the end | 164 files, 734 answers |
| A revoke holds at once on every coordinator, for columns, groups, views, cached plans and earlier jobs | By HTTP, and by prepared statements over Postgres | 7,597 probes |
| A clean purge leaves nothing, in the store too | The store was searched after each clean one, and every node in the end. Files over 200 KB were not. | 19 purges, 14 clean at once |
| The audit log has each submit once, and each read | For every job that Python or HTTP read | All |

Left to the project's own harness: cancels, backups and restores, `COPY`, lakes, revoked tokens, full disks and skewed clocks. Not checked here: power loss,
the shares that groups get, and any promise of speed.

## Tables that analysts write

Two more runs, with 38 faults, had four writers in place of the purger and one reader: Python, HTTP, and Postgres with and without transactions of two tables.
They inserted and deleted numbered batches in a lookup, two Iceberg tables and a lookup that outgrew its limit. Old files were swept after 11 s. Each writer read its
table back after every write. **All 671 acknowledged writes held, none of the 92 refused ones took effect, and no batch was ever partial or doubled.** Seven had an
unknown outcome. The other checks of those runs, with 1,739 exact answers, found nothing either.

## Bounds

Jobs share their table's samples, so one run's misses are not independent. Ready answers from samples missed in 3.4%, 2.5% and 8.2% of their cells in those runs.
Nearly all of the last came from seven filters that were asked again and again, and none was off by more than 1.6 half-widths. So coverage was counted again with new data
and a new seed for each of 57 tables of 2.7 million rows. They had heavy and null ids, skewed sums, bursts and changed files. The stated confidence was 95%.

| First ready answers from | Jobs | Cells | Missed |
| --- | --- | --- | --- |
| Samples | 1,490 | 6,334 | 3.5% |
| Waves of shards | 178 | 1,472 | 0.9% |
| Waves, with two of five workers dead and six ids of huge values | 72 | 446 | 0.2% |
| Pointers, about half of them forced | 208 | 528 | 0.9% |

## Again, after the last changes

Two runs on dbf46608, one with cells and purges and one with the writers, met 46 faults and **broke no promise.** They had 5,199 exact answers, 1,000 snapshots read back,
21,697 probes of grants, 11 purges, and 513 acknowledged and 67 refused writes. On 28 new tables at 93521bf2, first ready bounds missed in 21 of 776 cells from samples,
9 of 744 from waves and 7 of 640 from pointers, none of which were forced.

One cost showed. Over Postgres with `autocommit`, a `DELETE` gets `40001` if anyone has written its table since the connection was made or last refused. Beside three other
writers, that refused 53 of 74.

## What was found

The faults found nothing. All of these came from reading new code, and then trying an ordinary statement or sequence on a calm cluster.

| Fault | Mended |
| --- | --- |
| A file that was deleted on one of two holders counted twice, in a fresh answer, if its merged file came in the same survey and sorted first | 5e70e94f |
| `DELETE ... USING` with an ambiguous column, and some malformed `DELETE`s, deleted every row | Before it landed. They are refused. |
| Over Postgres, a bare `numeric` column rounded to three places, and a `bytea` literal was stored as other bytes | Before it landed |
| A shared table that was renamed and then made private left its earlier jobs open | Before it landed |
| A `COPY`, `CREATE TABLE AS` or `INSERT` failed if its rows were a `UNION ALL` over a large table | 9e76df29 |
| `INSERT INTO public.t` put its rows in a temporary table of that name | 4f93f7b3 |
| `set_aside` passed over a file that had only replicas | 6b14bfd2 |

## For 0.6.0: where no record had been

A second reader, who also wrote none of the product, listed the promises that no recorded check had covered, and ran real processes against each.
These runs were between 676b6151 and e901d3d4, on four cores of a busy machine.

| Promise | What was done | Outcome |
| --- | --- | --- |
| A backup holds all that was acknowledged, in written tables too | Four writers inserted into and deleted from a lookup and an Iceberg table, through 42 faults and 28 backups. Six of those were restored out of order, read, written to and read again. | All 1,121 acknowledged writes were as due in the end, and each restore had those from before its backup. |
| A purge of a written table leaves nothing | 13 purges among the same faults. With no faults, values also came by a former name, a rollback, a failed `INSERT`, a temporary table and an open transaction. | No folder had the value. |
| Writes that race cannot pass a quota | Three clients made tables in a schema that allows two, through 57 faults | 19 refusals, and never three tables in 180 looks |
| A budget and a group's line outlast a failover | The same runs, with `running_jobs` set. In one, a group spent its `daily_cost`. | It spent 1.01 times its budget, and all 35 later submits were refused. `system.usage` agreed with the jobs, and every job in line ended. |
| A dbt run that is cut short leaves whole tables | Eight runs of an incremental project among those faults, of which three failed | Each of 18 looks found whole days, and all that a finished run had added. |
| Early answers hold while files change and workers die | An announced table had `copies=3`, three zones and a synopsis store, once with cells. It met 69 announcements and 60 faults, with drains and wiped zones. Each snapshot was held to DuckDB over the files that it listed, at a confidence of 99.999%. | 704 jobs, and no miss in 20,684 bounds. 43 snapshots were ready from slices and 10 from pointers, and 109 jobs read sharded rollups. |
| An upgraded cluster can use the new features at once | 0.5.0 was killed under load, and lost a worker's disk. While its tables were inspected again, it got zones, a store, a group, edits and an announced table. A purge, a drain and another lost disk followed. | Every answer was right. One `INSERT` was refused: see below. |
| An edit leaves DuckDB's rows | 320 random statements on an Iceberg table of 17 types, with NaN, infinite dates and nulls | No difference |

The first run with quotas and dbt had three findings, all of them mistakes in its own script. The first with purges did not check that the other rows stayed.

Still not checked: the shares that groups' weights give across a failover, and written tables in S3 under a restore.

| Fault | Found by | Mended |
| --- | --- | --- |
| One worker whose clock was a day wrong had a written table's old files deleted at once, so that a fresh backup could not restore it | Reading ae410ab8 | 04e90aae |
| After a restore, a purge was clean beside the folder of a table that had been made again since the backup | The same | 04e90aae |
| No public or granted lookup could outgrow `limits.lookup_mb` by an `INSERT` that read no table | The upgrade | 08164e84 |
| A coordinator that was short of CPU took 105 s to start | Seed 7602, below | 9db1d598 |

One leak is open. After a restore, a purge of a table does not name rows of it that a forgotten `INSERT` had left in another table's folder.

### The harness, on the last code

| Commit | Command | Seed | Faults | Checked | Outcome |
| --- | --- | --- | --- | --- | --- |
| 11d375c4 | `peak` | 7501 | 9 | 637 jobs | Clean |
| | `phases` | 7502 | 18 | 63 answers | Clean |
| a8f84708 | `run`, with cells, waves, joins and builds | 7601 | 31 | 447 jobs | Clean |
| | `run`, with statements, grants, purges, `COPY`, lost originals and a restore | 7602 | 5 | 1,353 jobs | **Failed** |
| | `edits` | 7606 | 14 | 1,117 writes | Clean |
| 1b4188ee | `run`, with cells | 7701 | 11 | 337 jobs | Clean |
| | `run`, with statements, grants, purges and `COPY` | 7702 | 12 | 680 jobs | Clean |
| | `peak` | 7703 | 9 | 740 jobs | Clean |
| 9db1d598, the release's code | `run`, as the one that failed | 7602 | 33 | 1,417 jobs | Clean |
| | `run`, with cells, waves, joins and builds | 7801 | 26 | 391 jobs | Clean |
| | `peak` | 7803 | 9 | 1,331 jobs | Clean |
| | `phases` | 7804 | 18 | 63 answers | Clean |
| | `answers` | 7805 | 7 | 168 answers | Clean |
| | `edits`, with five of its 14 faults | 7806 | 5 | 399 writes | Clean |

**The run that failed** shared four cores with two other clusters, so a node had about a sixth of a core. No answer was wrong and nothing was lost, but two limits of time were passed.

- A restarted coordinator was still starting after 90 s. Its main process outranks its planners nine to one, and had taken up builds before they were attached. Its planner
  was left with 0.9% of a core. Upkeep now waits for the planners.
- The purger's last call had not ended in 180 s. The purge took 65 s. The harness's own search of the disks then took 310 s, and a backup 195 s.

The runs on 9db1d598 had eleven cores. So the clean run of that seed does not show what the fix gains by itself.

### Cutting the power

`faults.hosts` ran on 9db1d598 with seed 7201, on five machines: three coordinators, one host with three workers and the folder of Iceberg tables, and a client.
There were eight cuts of power: of one coordinator, three times of all of them, and four times of the workers' host. Each dropped what had not been synced. There was no `COPY`, and there were no cells.

**Nothing that was acknowledged was lost, and no answer was wrong.** The record has 759 jobs, 1,435 snapshots, 823 writes of tables and 837 brief answers. Of the `INSERT`s and `DELETE`s, 181 were acknowledged, 38 of them
in Iceberg, 63 were refused and 5 had an unknown outcome. 32 announcements and removals were acknowledged, of files whose originals were never synced and were deleted after 8 s.

**The checker failed the record, for one finding.** `verify` refused one of 54 early snapshots, as its samples were "no longer stored". The other 53 matched. Packs are not synced, so a cut can take them,
and the manual allows this refusal once lost samples are built again. The logs fit that: the job came about 45 s after the last cut, and its table was built again both just before and just after it. They do not
name the pack. The checker excuses such a refusal only after a recorded fault that takes packs, and a record from hosts has no faults in it. It was left as it is, and the run was not repeated.

### Changed checks

Each test that changed after 9926fe53 was read by someone who had not changed it, apart from the harness's new load for hosts. None is weaker. The checker's rule for
[moves that warn no client](../design/durability/fault-checks-builds-and-slices.md#a-move-to-new-samples-was-taken-for-a-fault) was wrong, and its replacement is as strict.

Of earlier changes, `tests/repair/test_shards.py` is as strict as before 1dfc9dac. Since e83c3d32, four files of `tests/repair` expect a doubt where they had expected a guess, and have fewer cases.
No promise lost its check by that: `test_old_disks.py` and `test_records.py` have a disk apart, and `test_restored_records.py` has the warning of a replica that is set aside.
