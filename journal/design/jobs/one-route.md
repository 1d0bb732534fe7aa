# A query's route is chosen once

## The problem

Starting, describing and explaining a job each climbed their own ladder from a leaf to stages to a graph, by catching `NeedsRows` and
`Bulky`. The three differed in small ways, each rung was a call to an executor, and a new owner guessed its predecessor's choice from the
last snapshot. Four bugs have the route in their titles.

## The choice

`composite/routes.py` is one function, in one executor call. It gives a `Leaf`, `Stages` or a `Graph`. For a leaf it also does what its
caller wants of the plan, so the usual job still takes one call. The job's record keeps the route's kind.

| Question | Options | Choice |
| --- | --- | --- |
| Is a kept route binding? | Always; only where several routes could serve | The second. A job may move to a version on which its route no longer compiles. |
| A small table's rows | Send them with every query; a second call | A second call, as they may be 256 MB and few queries need them. |
| The limit of CPU | One for the whole call; renewed for each rung | Renewed, so that no query which compiled before is now refused. |
| Facts about a plan's SQL | New fields of `Plan`; its parsed expressions | Parsed expressions, which pruning has already cached. A field would have to be classified for a dozen shortcuts, and composed by the cache of plans. |

The searches of text in `routing.py`, `is_never_early` and the leaf's compiler are gone. Those in `repeats_much`, the costs of shards and
`fold` remain. Describing still takes a graph's columns for a small table where a submit waits for its rows, so as not to read them.

One thing is lost. If the try at a better route for a valid leaf runs out of CPU, the query now fails, where it fell back on the leaf.

## What the profile then showed

These are milliseconds of CPU to choose a route on 20,000 chunks, warm, in one process on a busy machine.

| Query | One call | After | Change |
| --- | --- | --- | --- |
| A window over rows | 1,272 | 28 | The distinct values of every column were counted over all summaries, for each job. Now only those that it reads are, once for a version. |
| A ratio of two subqueries | 100 | 31 | What the remainder demands of its stages is recalled by its text, in which no stage's filter appears. |

The guess had been that refused compiles were the cost. They are about 10 ms each. A stage is still compiled twice: to check it, and to run it.
