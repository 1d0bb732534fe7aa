# What the new design replaced, and what stays beside it

## Problem

The plan, tasks, pieces, cells and shards were each built to replace something, and each landed beside it. Some of the old might still be there, with tests
that kept it looking alive. So the source was held against the list. Unused code was sought by name, and then by mypy's types, as many members share a name.

## The list

| To be replaced | Now |
| --- | --- |
| Five state machines that retry | Gone. Every set of tasks derives from `scheduler.TaskSet`, a build's too. |
| Four transports between workers | Gone. `model.pieces.Fetch` is the one call. `GetLookup` only brings a lookup from its coordinator. |
| Each planner's own groups | Gone. Their name outlived them in the settings, which now say `cells`. |
| The layout's blocks and bands | Gone. Three functions that only they had called were left, and are deleted. |
| Name handling | The last of it was in `estimate/composing`, and is deleted: see below. |
| The stage cutter | The one over syntax is gone. Stages are cut from the bound plan, and **stay** jobs of their own. |
| Key samples, extremes and deep row samples | They **stay**. |
| Holders' names in synopses | They **stay**. A planner must know who has a copy yet: see [pack-repair.md](../design/synopses/pack-repair.md). This was not measured again. |
| Rewriting Postgres's tokens | Parameters' types come from the binder. The rest **stays**, as it respells what DuckDB cannot parse, or would misread. |
| Two kinds of expression | Both **stay**, for the reason in [one-front-end.md](../design/sql/one-front-end.md). No rival was built. |

## Why samples, excerpts and stages stay

`experiments/synopses/what_stays.py` runs the same jobs with and without them. It had four throttled workers on a busy machine, 48 million rows of the ad log in 32 shards,
and 8 million visits with two ids. Rollups were off, and `quick_scan` was 0.01 s, so that these small tables took the routes of large ones. Figures are medians of five jobs.

| Job | Rests on | µ$ to ready | Without | Ready early | Without |
| --- | --- | --- | --- | --- | --- |
| A skewed sum | Row samples | 37 | 63 | 5 | 5 |
| The same by device | Row samples | 158 | 402 | 5 | 4 |
| A rare, skewed sum | Row samples | 45 | 88 | 5 | 0 |
| A 95th percentile | Row samples | 813 | 29,295 | 5 | 0 |
| A maximum and a mean | Extremes and row samples | 162 | 2,517 | 5 | 0 |
| A count of an id that is not the shards' key | A key sample | 129 | 2,097 | 5 | 0 |
| Counts of the shards' key: users; by device; sessions | A key sample | 85; 182; 152 | 122; 140; 57 | 15 | 15 |
| A ratio of two sums | Stages | 645 | 3,403 | 5 | 0 |
| A join of two groupings | Stages | 853 | 4,724 | 4 | 0 |

So six of these kinds would lose their early answers. The ad log's samples and excerpts take 68 MB, beside 945 for its shards.

**A key sample of the shards' own key gained nothing here.** It is kept since it is ready before the shards are, and a large table's shards have up to four times the rows of these.
That is the one to delete next, if a large table shows the same.

Two earlier runs had the default `quick_scan`, and the second began from a restart. In those the three sums cost 0.3 to 1.7 times as much with samples as without, and in the second
the maximum and the second id were ready only when exact, either way. The percentile cost 17 and 28 times as much without.

Every exact answer was DuckDB's. In the table's run, the bounds of both ids of the visits missed in all five jobs, and so did two from shards. Jobs on one build share a sample,
and both ids are small integers under one seed. Over 60 new seeds, 118 of 120 such bounds held, and the two errors had a correlation of 0.8.

## The composer's tests hid two lost early answers

The composer bounds a query over its stages. It resolved stars, aliases and `USING`, though the printer writes none. Its tests gave it queries as an analyst writes them,
so they tried only rules that no job reached. They now go through the printer, and two of the failures were real. Both kinds had early answers in 0.3.0.

- `SELECT (SELECT m FROM g WHERE j = 1) / (SELECT m FROM g WHERE j = 0)`. With no `FROM`, the binder joins the first subquery to nothing, and its check for a second row was read as an
  aggregation of estimates. `with_first_subquery` makes it a subquery again.
- `k IN (SELECT ...)` above the stages is printed as a column, and any such column was refused. It now is only if it compares an estimate.

## Names

| Option for `[tuning.groups]` and `least_layout_rows` | Verdict |
| --- | --- |
| Keep them | The manual would have two words for one thing. |
| Rename them, with a step in the changelog | A cluster's folder stores its settings, and must open. |
| **Rename them, and upgrade a file as it is read** | One table in `cluster.settings`. It also drops three settings that did nothing. |

`layout` stays as a chunk's access path and in `served_by`, and `laid` in a manifest. Programs read those, and would gain nothing.

The flat folders became packages in commit 6a0925f9, whose renames give the new place of any module that an older entry names. `planner/` keeps its name, as the process has it.

| Folder | Modules at its top, before | After | Packages |
| --- | --- | --- | --- |
| `planner/` | 52 | 14 | budgets, cells, composite, compute, packs, reduce, scans, shards |
| `worker/` | 36 | 11 | builds, kinds, network, queueing, sources, storage |
| `tables/` | 39 | 12 | lakes, parquet, sources, stores, text |
| `model/` | 60 | 21 | arrow, catalog, messages, sql, synopses |
| `coordinator/catalog/` | 33 | 10 | builds, sources, uploads |

Older entries also have older words. A *grant* is a scan's task, a *brief* a job spec, an *errand* a remote task, and a *burden* a user's usage.

## Scripts

Two benchmarks and six experiments used functions whose arguments or homes had changed, and are mended. Two experiments and the three patches now name the commit that they need.
All were checked with mypy, which missed four, as they patch or pick by name, or import by path. So 75 were also started on a table of a million rows, for 40 s each. Of those, 31 ended in that time.
A few need more data than that. Those that need root, S3, a second release or many workers were not started.
