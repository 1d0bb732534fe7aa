# Scheduling fragments over an exchange

## The problem

Joins and windows need rows moved by key. The shuffle of large state could not serve. Its width
followed the pool, its runs were named by their holders, one lost run stopped every reduce, and
nothing split a hot key.

Figures marked *simulated* come from `python -m simulation exchange`, which runs the real scheduler
over modelled workers. All others are from one shared 32-core machine with a load of 20 to 90, so
CPU times are inflated, and each was run once.

`join-speed.md` has the later rules for the width of a fragment and for broadcasts.

## Splits never change

A scan of large state may regroup its chunks when it is retried. A fragment's split is fixed once it
is made, and its output's id is a digest of its SQL, route, chunks and inputs' ids. Regrouping would
balance retries better. But a reader of partition 1 may have used the old grouping, and a reader of
partition 2 the new. That is only right if no row's partition depends on its task. Spread nulls,
shares of a hot key and partial aggregates all do. Fixed splits make every one of them safe, and let
a new owner find its predecessor's outputs by name.

Each output reports the sum of its keys' hashes. If a second attempt's differs, the job fails. With
`ORDER BY random()`, mixing two attempts would otherwise repeat some rows and lose others.

## One mechanism for three needs

A relay is a task whose SQL is `FROM input`. It reads a band of partitions, and cuts it finer. That
gives the second level on a large pool, mends a partition count that was guessed too low, and cuts a
sort into ranges. The other way to sort is a sampling pass before the scan. It would move the rows
once and not twice, but compute a join's output twice. It was not built.

So a writer never makes over 256 partitions. A frame costs about 14 µs to write and 5 µs to read, and
16,384 partitions of 20,000 outputs would be 330 million frames. With relays, that job made 3.4
million fetches in 44,400 tasks, and no task named over 256 sources (simulated).

A wrong guess: that a pool of 40 never needs relays, since one call fetches all that a worker holds.
For 800 outputs of 32 MB, every partition was then too large, and was relayed by itself: 207,000
fetches and 2,339 tasks, against 30,000 and 1,856 (simulated). Relays are now skipped only while the
partitions fit.

## Broadcast is decided after the small side has run

The plan hashes both sides, and marks the one that may be split. The scheduler holds back the side
that is forecast to be larger. If the other proves small, the join's SQL is wrapped around the large
side's own, so its rows are never written. Each task builds the small side's hash table again, so
the limit is one task's bytes. It was first half of that, which was too little: a join of 5.7 MB of
clicks to 24 tasks of impressions took 2.6 s of CPU by broadcast, and 6.6 s by hash.

## Steady losses need copies

One of 40 workers is replaced every 0.6 s. Seconds to the answer, simulated:

| Chunks of 64 MB | Calm | Lineage alone | With second copies |
| --- | --- | --- | --- |
| 200 | 3.4 | 10.6 | 4.4 |
| 800 | 17.5 | 49.8 | 20.8 |

Each reader needs every writer's output. A loss blocks them all for a task's time, which is about
the gap between losses. Copying from the start would double every calm job's traffic, so a job
begins once it has lost two holders and 1% of its copies.

The first model was harsher than a worker: a task failed if a source died at any time before the
task's end, and small copies queued behind large ones. In it, lineage alone took 144 s, and copies
in the order of their making took 32 s. Copying the smallest outputs first was added in the same
change as the corrected model, so its own gain is not known.

On real processes, with one of 20 cheap workers replaced every 1.2 s, a join of 40 million rows took
37.0 s against 23.0, and a sessionization 31.2 s against 19.6. That is 1.6 times, and the aim was
1.5. A real replacement takes a second or more to start, which the model leaves out.

A loss delays a stage by one task, which is the whole stage if each worker has only one. So a job that has lost two workers cuts its
later stages four times as fine. With 40 cheap workers and a loss every 0.6 s, 80 chunks of 32 MB took 8.3 s in place of 9.3, and
5.5 when calm. For 160 chunks those were 11.7, 12.6 and 10.4 (simulated). To copy from the first loss on gained nothing.

## Short steps

Planning is written as generators, which reads as plain code and lets a step end anywhere. Readers
share a *bundle* of outputs, so links do not grow as readers times writers. At 3,000 workers and
20,000 chunks, 624 of 46,000 steps first took over 10 ms. Most were placement, which the task set
now does in bursts. The rest named thousands of sources, or listed 20,000 outputs at once.

That job still takes about 20 s of one planner's CPU, at 0.45 ms a task, where its workers need
under 8 s. Cells that make their members' tasks would mend that. They were not built.

## Deleting outputs

Once an output is deleted, a later loss reaches back to the scans. So only a stage of over 192 MB for each worker is deleted when
its readers are done, and only in a job that has lost nothing. The ids ride on each worker's next task, which needs no new message:
a worker with no next task needs no room. A job with one exchange gains nothing.

## A hot key in an ASOF join

A row that wins among all the right rows wins in any share that has it. So shares of the key are first joined to the left rows, and
keep only their winners. The unchanged fragment then reads those. To merge the shares' results instead would need a number on each
left row. A key that is large on both sides is still named.

## A hot key under an aggregation by that key

On 100 machines, the exact retention table failed: the zero id had 7 GB of rows on the side of its join that did not exclude it. Such a join can share its rows out, but the distinct count of
users above it ran in the same tasks, and needs each user whole. The first fix carried a `<>` or a `NOT IN` across the join.

Sixteen ways of writing the query were then planned. Six were safe. Nine would still have been refused: with no filter,
`IS NOT NULL`, `NOT LIKE`, `nullif`, `IS DISTINCT FROM`, a join on null ids, a count of rows beside the users, a cohort of buyers, or a row for each user.

| Option | Outcome |
| --- | --- |
| Carry every condition on the key across the join. | Not built. It does nothing for a query with no filter. |
| Always aggregate in two steps, as above a `LEFT JOIN`. | Not built. Every light key would pay for one more exchange. |
| Keep one row for each distinct value that is used. | Not built. It cannot serve a count or a sum. |
| Each share of the hot key runs the join and the aggregation's first half. One task then runs the rest. | Chosen. It costs nothing where no key is hot. |

The cohorts' side can be hot too, since a partial aggregation that removes few rows is skipped, and its zero id then moves row by row. So partial groups are merged in shares first.

With 192 chunks, the zero id has 187 MB. With `one_node_bytes` at 100 MB, the forms with no filter, `NOT LIKE`, null ids, both counts, buyers and a row for each user gave DuckDB's answers.
`min(ts) OVER (PARTITION BY user_id)` still needs the whole key in one task, and past the limit it is refused with the key's name.

## Not done

A key that is small on both sides but makes very many pairs is not seen as hot.

## Faults that the tests found

- A task first sent all its null keys to one partition, chosen by its id. Three tasks' nulls
  sometimes met in one. A null row is now placed by all its values as well.
- A frozen holder kept its readers waiting until their fetches timed out, and a join took 25 s. Its
  outputs now count as lost after 3 s of silence, and the join took 14 s.
- A recalled task's file of fetched parts stayed until Python next collected cycles, as a traceback
  held it. On a worker that thawed after its job had ended, that was never. It is now deleted at once.
