# Shortcuts list what they are right for, and a differential test holds them to it

## Problem

0.1.0 called wrong answers exact in three ways. Fusing left out plans that named a lookup, and a join
to `VALUES` names none, so its join went to every job in the scan. Parameters went as text. Pruning
split `BETWEEN` into two comparisons, though DuckDB casts all three operands to one type. The random
tests of the time ran one query at a time, in one process, with literals of one type.

## Allow-lists

| Option | Outcome |
| --- | --- |
| Add `plan.joins` to the condition | Mends this case. The next field is fused by default again. |
| Put every field in the fusion key | Right, but plans that differ in `LIMIT` would never share a scan. |
| **List the safe fields, found by reflection** | A new field turns the shortcut off for queries that use it, and a test fails until it is classified. |

Reuse also compares a job's edition, so results that 0.1.0 stored stay readable and are never copied.
`FORESUM_WITHOUT` turns a shortcut off by name. The test needs it, and so would an operator who
doubts an answer.

## Parameters

Binding values in DuckDB itself was rejected: plans are SQL text that pruning, fusing and the
estimator all read. So a value becomes a cast of a literal. The types were read off DuckDB 2.0.1's
driver for about 100 values. One guess was wrong: an integer is not a literal there. `tiny * ?` is an
INTEGER, where `tiny * 100` overflows. Integers stay bare only in comparisons and counts.

## Whether a query fails

Samples sharpen the summaries, so they prune chunks whose rows would have failed a cast.

| Option | Outcome |
| --- | --- |
| Prune nothing under a condition that can fail | `a + b > 3 AND ts > x` would read the whole table. |
| Run infallible conditions first, and prune by those | Built first. One random failing query in 1,440 still differed: in a batch of one file, DuckDB saw from the footer that a later condition was null, and never ran the cast. |
| **A row fails only if no condition excludes it** | Order cannot matter. A scan that meets an error is tried again with such rows left out, so others pay nothing. |

Conditions that can fail still prune by footers, which a table has with or without samples. Constants
are tried at submit, which adds one call to DuckDB, 1 to 2 ms, where a filter has a date in it.

## The test

`python -m tests.differential` asks each query of DuckDB, with its optimizer off, and of real clusters.
A job on the tiny table costs about 100 ms of CPU, half of it in the planner. So asking 100,000 queries
in all five variants would take 14 CPU hours. The long run asks each by default and in one other
variant, in turn. The short one uses them all.

The planner is slower than the worker on such a table, so scans may never queue, and the first version
met the fusing fault once in 960 queries. With workers stopped for 0.3 s in every 0.5 s it met it 6
times in 2,000, and 43% to 48% of chunk scans are fused. Looser targets, no samples or longer stops
fused at most 53%.

Against 0.1.0 (`PYTHONPATH=0.1.0/src:.`, `--others 0`):

| Options | Wrong | Example |
| --- | --- | --- |
| `--queries 500 --kind join --kind drilldown` | 11, all right when asked again alone | `count(*)` with no join gave 1, not 3 |
| `--queries 2000 --round 500` | 243 with parameters: 208 errors, 33 column names, 2 with wrong rows | `ts::DATE BETWEEN ? AND ?` with datetimes |
| `--queries 500 --round 250 --kind mixed` | 5, all wrong alone too | `ts BETWEEN '2026-11-03 23:00:00+14' AND TIMESTAMPTZ '2030-01-01'` gave 38, not 55 |

The first generator met the last fault 3 times in 2,000 queries, and not at all in another 500, so
ranges with an offset at one end and a typed time at the other were made more common.

## The long run

`--queries 100000 --others 1 --processes 5 --seed 1000`, at 2ba7fd5, does about 30 queries a second on
a busy host. The 100,000 queries showed no difference. DuckDB answered 83,508 of them. It failed on
the rest, and there the variants agreed with each other. That commit had no kernel and no rollups.

## With rollups and the kernel

12,000 queries at 1e99aa6, with `--others 2 --seed 2000`, found two wrong answers that the rollups' own
random test had not. Both showed only in the variant that rolls up everything.

| Query | Cause |
| --- | --- |
| `ts BETWEEN TIMESTAMPTZ '2020-01-01' AND '2026-11-03 12:00:00-11'`, three times | The range was split in two comparisons to find where it changes. Alone, the text is read as a `TIMESTAMP`, and loses its offset. It is the fault that pruning had in 0.1.0, written again. Both now use one test for like ends. |
| `sum(1)` gave 0 | It was taken for `count(*)`, which needs no column. |

A test of constants then showed that a large `BIGINT` key times its count of rows overflowed. After these
fixes, 20,000 queries on that variant alone (seeds 3000 to 3049, rounds of 400, hardly any pauses) showed
no difference. DuckDB answered 16,732.

## Ends that agree prove nothing

The kernel took a calendar function for constant in a minute if it was equal at both ends. But
`ts::TIMESTAMP(0)` rounds the last half second up, so its second is 0 at both. Pruning, rollups and
domains each had their own list of what may be judged so.

| Option | Outcome |
| --- | --- |
| Also test the middle of the step | Mends this case. `second(x) % 30` passes that test. |
| Remove that cast from the kernel's list | Leaves four lists to drift apart. |
| **One module, `sql/expressions/ends.py`, for all of them** | A test holds each form to DuckDB on both sides of every edge, for four types and two zones. |

It also showed that a range of nanoseconds went through a double, and could begin a second late.

## Quantiles and bounds through a double

Our copy of DuckDB's interpolation was a cent off. Of 400 random decimals of 18 digits, the best plain
formula matched 364, and one with a fused multiply-add 399. So the digit depends on DuckDB's build.

| Option | Outcome |
| --- | --- |
| Imitate each type's formula | Wrong on another build. Zoned nanoseconds, intervals and zoned times were wrong too. |
| DuckDB's `fill` window, which takes a share for each row | Differed in 705 of 50,000 such decimals, and in most times. |
| **Ask DuckDB for the quantile of each pair, by distinct share** | Equal for all 14 types tried. Floats are still done in NumPy. |

Bounds are doubles. They are now rounded outwards at each aggregate, constant and output whose type has
numbers that share a double, and such a sum is not called settled.

## Long runs since

| Commit | Queries | Found |
| --- | --- | --- |
| 75d4b5f, with the kernel and rollups, from seed 5000 | 50,000, of which DuckDB answered 43,808 | Nothing |
| ae8a35d, with the layout and held state too, from seed 6000 | 25,000 | Three jobs failed, as the kernel declined a listing from blocks twice. No wrong answer. |
| e7192ce, with that mended, from the same seed | 16,000 | Nothing |
| 6520a99, with stages, rows and large joins too, from seed 8000 | 50,000, of which DuckDB answered 45,725 | Nothing |
| 56b0d57, from seed 9000 | 50,000, of which DuckDB answered 45,864 | One answer where DuckDB and the default fail. See filter-evaluated-excluded-rows.md. |

The first batch on a cluster that holds all state found an older fault. DuckDB gives a short sort key as
an integer, which the planner could not decode, so it dropped the worker's link again and again.

Seed 9018 asked for `sum(x // 0) FILTER (WHERE …)`, and the cluster that holds all state answered. A scan that lists its rows writes
the filter as a `CASE`, which spares the rows that it excludes. One that groups them writes `FILTER`, which does not. That is from
reading the two, and from trying both forms in DuckDB. Both now use `CASE`.

## Nested queries

The templates above never nest, so no run met the faults of unions and padded joins. `tests/differential/nested.py` composes
sources, wrappers and modifiers, and asks DuckDB which columns each part offers.

| Code | Queries | Refused | Found |
| --- | --- | --- | --- |
| a6e9d82, on a cluster, seed 3 | 300 | 41 | 59 differences: in rewrites, names, ties and types |
| 31359fb, from seed 2000 | 2,800 | 16 | Two differences, both explained below |
| b548e22, from seed 3000 | 3,600 | 40 | Three differences, all explained below |
| b548e22, on a cluster, seed 3 | 150 | 0 | Nothing |
| 6756a44, from seed 710000 | 6,000 | 47 | Three differences, both of whose causes were ours: constant-key-was-never-null.md and repeated-name-under-an-alias.md |
| fa9d02f, from seed 720000 | 11,250 | Not counted | Nothing |
| dd598ad, from seed 1000000 | 30,000 | 217 | Three differences, each in which of several tied rows was taken: window-ties-beneath-a-correlated-subquery.md, and unread-pick-has-a-say-in-ties.md, which is open |

A query takes about 0.24 s of CPU. Nearly each refusal was of a window under `DISTINCT`, or of a `UHUGEINT` that Arrow cannot hold. Earlier runs found that a sort by a
constant broke no ties, that `HAVING` reads the clock before an alias, and that the exact sum of floats gave null for NaN.

| Difference | Verdict |
| --- | --- |
| `last(x)` of a sorted subquery, under `ROLLUP` | DuckDB gives our answer unless its optimizer is off. It is no longer asked. |
| `SELECT DISTINCT geo.zip ... ORDER BY zip`, twice | It has no one answer. It was refused as a mistake, and is now refused as unsupported. |
| `SELECT 1, entropy(k) + 1 ... GROUP BY ROLLUP (1)`, twice | DuckDB takes the second 1 for the key, and makes the total null. We keep it a number. It is no longer asked. |

## Routes through shards

The tables above have a few hundred rows and four shards. No job on them is scouted, has waves or slices, or goes through cells. `tests/differential/sharded.py` has two
linked logs of 320,000 and 107,000 rows, with bots, null ids and late rows. `scouting_bar=0` has even their top Ns scouted. A job's log tells which routes it took, and a run counts those.

Its exact answers were all right from the first run. What it found came from asking at a confidence of 1 - 10⁻⁹, and holding every early snapshot to the exact answer. A calibration
suite must allow one miss in twenty, and so passes over a fault in a few cells. At this confidence any miss is a fault, and its first 2,000 queries led to
[four](../../bugs/estimates/limits-crossed-their-estimates.md). The bounds are then too wide to show a small bias, so the suites are still needed.

A job that copies another, which is then cancelled, resumes from a snapshot as after a failover. That needs no node to be killed, so three jobs in ten are set up that way.
The first checker matched rows by their keys alone, and took a `ROLLUP`'s total for its null group. Those queries now show `grouping()` too.

## The run for 0.4.0

At fbc5fff7, from seed 7000000, 30,750 queries ran: 16,000 of `joined`, 1,500 each of its writers `nests` and `drills`, 1,000 of it on clusters, 7,000 of `nested`, 2,500 of the
variants and 1,250 of `sharded`. Two were reported, both by `nested`. Each had DuckDB's rows, in another order that SQL allows.

| Seed | Why the order was open |
| --- | --- |
| 7001005 | Under `GROUP BY ALL`, a column that only `HAVING` names is a key too. So rows tied on all the keys that were shown. |
| 7001012 | `SELECT DISTINCT geo.zip ... ORDER BY zip` sorts by a column that it does not show, and any of a row's values may stand for it. |

Both were reproduced and checked by hand. The first is in the manual's order, once the unshown key counts. The second sorts each row by its least `zip`.

| Option for the checker | Outcome |
| --- | --- |
| Compare such queries in no order, or stop asking them | A sort that was ignored would pass. |
| Sort by `min(zip)` in the second case | It would hold the engine to a choice that the manual does not make. |
| **Add the unshown key to the ties, in the first case** | One order passes, as before. A first version asked only if the name binds in the source, and wrote a nested aggregate for some names. Such a query would have been skipped in silence. |
| **Accept the orders that some choice of a key for each row gives, in the second** | `orders.py` does so under `LIMIT` and `OFFSET` too, and a test holds it to brute force. Seeds write the same queries as before. |

## The last run for 0.4.0

At b7ce4a2c, 31,000 queries ran from new seeds. None had a wrong answer, and one was reported.

| Test | First seed | Queries | Remarks |
| --- | --- | --- | --- |
| `joined` | 9100000 | 15,000 | SQL leaves a choice in 3,748, so those were only held to the same bits twice. |
| `nested` | 9101000 | 7,500 | 27 were refused for a `UHUGEINT`, and one was reported. |
| `joined`, with `nests` | 9102000 | 1,500 | |
| `joined`, with `drills` | 9103000 | 2,000 | 6 were refused. |
| The variants | 9104000 | 2,500 | DuckDB answered 2,295. |
| `sharded`, now with frequencies and cohorts | 9105000 | 1,500 | 598 had estimates. |
| `joined`, on clusters | 9106000 | 1,000 | SQL leaves a choice in 241. |

Seed 9101017 has two `arg_max_null` calls of one column under two names, over rows that tie. Each gave the greatest tied value, [as was decided](one-front-end.md). The checker
takes the names for two columns, and expects another of the tied rows. That is not mended.

| Other checks at that commit | Result |
| --- | --- |
| The outside cases | All 160 passed. |
| The week's queries, on 112 chunks of 300,000 rows | 72 of 74 were right. `read_csv` and `CREATE MACRO` are refused. |
| The 30 joins and windows, on 48 chunks | All were right, and 19 of 20 bounds held. |
| The 200 old reproductions | 190 passed, after four scripts and their kit were updated. One lost a race, and the other nine [ended as before](../files/checking-old-bugs-and-needless-staleness.md). |

The reproduction of steady deletion ran out of its 150 s at a load of over 100 on 32 cores. That is [a race which a starved job can lose](../../bugs/files/steady-deletion-failed-long-jobs.md).
In four later pairs of runs it ended after 22 to 40 moves, and on 0.3.0 after 5 to 40.

## Features in combination

On commits shortly before that, about 1,900 everyday queries ran over lakes whose rows were being deleted, with shards, views, hidden columns, purges and `verify`. They went through
Python, HTTP, the command, `COPY` and four Postgres clients. No answer was wrong, and no bound missed at a confidence of 1 - 10⁻⁹. A scripted case found
[that a rename opened a hidden column](../files/lake-deletes-and-renames.md#renames). After its fix, 23 ways of taking such a rename showed nothing hidden.

At df5bc882, TPC-H's 22 and TPC-DS's 99 queries were right at scale 1. Of the public test tables, 21 of Delta Lake and 8 of Iceberg gave their libraries' rows. The Iceberg ones
have relative paths, which are refused, so they were first given absolute ones.
