# An independent check of shards, cells, joins and written results

Shards, early answers from them, cells, the repair of shards and `COPY ... TO` were new. Joins, windows and lakes' deletes had
met few faults. This check wrote none of that code. It used the product as a client, on one machine of 32 cores at a load
average of 20 to 90, and compared answers with DuckDB's over the same files.

## What is promised, and what checked it

| Promise | From | Checked by |
| --- | --- | --- |
| The five promises, one job a submit, table writes, freshness, cancels, audit records | The design, promises.md | `faults run` |
| Shards change no bit of an exact answer | shards.md | The differential test, and 250 drill-downs against a twin table with no synopses |
| A removed file or a deleted row stops counting at once, in shards too | shards.md, lakes.md | `run --lakes`, `faults phases`, `tests.differential.repeats` |
| A purge leaves no segment or replica of the old rows | purging.md | `run --shards --purges`, and two scripts |
| A lost segment gets two copies again, and a drop leaves nothing | shards.md, workers.md | `faults phases` |
| A frozen holder has a stand-in: the other copy, or else the files | scheduling.md | `tests/faults/test_frozen_holders.py` |
| No file is lost as every worker is replaced | disks.md | A script, on four workers, two of them with no notice |
| Cells change no answer | groups.md | `run --cells`, on nine workers |
| A `COPY` appears whole and once, or not at all, and leaves no staging | copy.md | `run --copies` |
| Grants and hidden columns cover fragments, shards, `COPY` and `EXPLAIN` | access.md | Scripts and `tests/access/test_copying.py`, with no faults |
| Bounds from shards and slices hold as often as they say | error-bars.md | A script, below |
| A store of 0.3.0 opens whole | The changelog | A script: 25 old jobs read back, and asked again with the same bits. The old blocks were removed. |

## Runs of the harness

The table had 32 chunks of 20,000 rows. No run found a broken promise.

| Commit | Command | Faults | Jobs | Snapshots | It met |
| --- | --- | --- | --- | --- | --- |
| 5e943b85 | `run --lakes --joins --jobs 1 --seed 4102` | 26 | 352 | 604 | 90 answers of lakes |
| f4429a16 | `run --copies --jobs 0 --seed 4103` | 40 | 471 | 697 | 34 jobs of `COPY` |
| 85d4e4b9 | `run --shards --lakes --purges --jobs 4 --seed 4104` | 32 | 820 | 1,551 | 162 answers of lakes |
| feff89d1 | `run --shards --cells --workers 9 --held --joins --others --jobs 5 --seed 4105` | 41 | 1,876 | 2,509 | 466 answers from shards, and two segfaults that it did not notice |
| 60078d47 | `run --shards --waves --joins --statements --purges --jobs 6 --seed 4106` | 40 | 1,190 | 2,203 | 43 jobs that left their shards for the files |
| c8182863 | Seed 4105 as above, with `--waves` | 41 | 1,542 | 2,606 | 71 jobs that read shards through cells |
| f07b7e4d | `run --shards --waves --joins --statements --purges --restores 1 --lakes --copies --others --jobs 6 --seed 4107` | 41 | 628 | 1,167 | 3 purges and a restore |
| 8a6ade1b | `run --shards --waves --joins --coordinators 5 --jobs 22 --seed 4108` | 37 | 773 | 1,509 | 35 jobs with waves |
| 8a6ade1b | `phases --seed 2` | 18 | | | Every phase but one exchange, which the next run met |
| 8e8d95db | `slow --seed 4109` | | 351 | 720 | After 15 s, p95 was at most 1.2 times its usual figure, whichever coordinator was slow |
| 58c0bb70 | `run --shards --waves --joins --cells --workers 7 --purges --lakes --copies --jobs 10 --seed 4110` | 32 | 818 | 1,628 | 2 purges, and 63 jobs that read shards through cells |

`phases` was itself wrong twice. It first took a table for healed while a segment had no copy at all. It also missed the
exchange in two runs, most likely because the job had ended before its submit returned, so it now asks until it meets one.

## What was found

The harness reported none of these. Each is fixed, and was checked again with the script that showed it.

| Fault | What showed it |
| --- | --- |
| A snapshot listed a chunk as both pruned and sampled, so the client refused it. A rollup had pruned sharded chunks after the job began, and a wave followed. | Random drill-downs with `quick_scan` near 0, as files came and went: 2 jobs of 1,397 |
| A job hung for good. All its shards were counted, and its one new file was never scanned. | A query by user just after a file was added, with `quick_scan = 0` |
| The segments' loop crashed on the bounds of a segment that the job had not selected. A retry hid it. | A worker's log, read because of the hang. Ten rounds of changing files then gave three crashes. A segfault now fails a run of the harness. |
| `EXPLAIN` named hidden columns, as a rollup's keys. | A user who was granted one column |
| The files of one `COPY` had different schemas, as a column with no nulls in a task's files became required. pyarrow could not concatenate them. | A test that compared the written table with its source |

The first three needed a table that changes and many different queries. The harness has few queries, and its tables are so
small that most jobs count all their shards at once. `--waves` helps, but only 11 to 35 jobs of a run asked for a wave.

## Answers and bounds outside the harness

| Check | Result |
| --- | --- |
| `tests.differential.joined --seed 730000`, at b9c1baff | 30,000 queries, none wrong. SQL leaves 7,566 of them open, and those had the same bits twice. |
| The same with `--seed 720000`, at 51baa2fa. It was stopped when the planning of fragments changed. | 19,300 queries, none wrong |
| The same with `--cluster`, at 5e943b85 | 1,500, none wrong |
| The main differential test, shards against the default, bit for bit | 1,800, none wrong |
| Drill-downs of two schemas, as files changed and nodes were killed and paused | 6,162 right, none wrong, and the 2 refused above |
| Ready bounds from waves of 64 shards, over 11 million orders with guests, bots and null ids | 217 of 226 headline cells held, in 41 jobs |
| The same after a quarter of the files went and three new bots came | 112 of 116, in 39 jobs |
| Ready bounds of one retention query from slices, with 80 seeds | 302 of 320 |

Those bounds are at 95%, with `quick_scan = 0` and targets of 3% to 30%. Jobs share their shards, so the cells are not independent.

## Changes to the fault tests

| Change | Finding |
| --- | --- |
| The simulation's checker inspects a job's one stage, and every task set | It is stricter. A job never had more stages there. |
| It lets the cost of an ended job rise | The promise on cost needs that. The state, version and message must still stay. |
| `faults.others` always allows stale answers | It is as strict. It compared stale rows with the truth before too. |
| The checker counts sharded chunks as granted, and inspects the shards' task set | It is as strict for chunks, and two planted bugs show that it sees shards. |
| The simulated network may deliver a greeting, or a notice of draining, twice | Tunnels repeat these on purpose. Any other repeat still raises. |
| An estimate may rest on sharded chunks that its snapshot lists as pruned | Those add no rows. Other chunks are checked as before. |
| Faults strike relays and cells, in place of schedulers and groups | Their limits and times are the same. |
| The test of a frozen holder went with the layout | Nothing on real processes had replaced it. `test_frozen_holders.py` now does. |

## Not checked

No run had cells of their default size, S3 as the source of a sharded table or as a destination under the harness's faults,
or grants under faults.
