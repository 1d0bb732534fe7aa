# Joins in any order, to lookups of millions of rows

**Problem.** Six of TPC-H's 22 queries ran at scale 1. The others named the large table after two lookups,
or joined to `orders` or `partsupp`, which take 140 to 190 MB as Arrow against a limit of 32.

## Ordering the joins

| Option | Why not, or why |
| --- | --- |
| Make the lookups before the large table one subquery | `FROM part, supplier, lineitem` becomes a product of two billion rows, and no fan-out can be counted. |
| Leave the written order to DuckDB's optimizer | The scan is right, but a lookup that is not yet tied to anything counts its whole size as fan-out, so bounds never close. |
| **Take inner joins apart, and place each lookup after one that an equality ties it to** | Chosen. Other joins among lookups stay whole, as one relation. |

## Correlated subqueries

Putting our own `t."n"` into the analyst's text is wrong if the subquery has an alias `t`. So outer values come
in through a relation of one row. On a million rows in memory an `EXISTS` took 15 ms written directly, 13 ms
through that relation, and 65 ms where the name is qualified, which needs a struct. For a lateral `unnest` the
same wrapper took 670 ms against 47, so that has a form of its own.

DuckDB says which names are outer, by binding with and without each. I first tried them as bare NULLs. The
differential test found that `hour(NULL)` is ambiguous, so they now have their columns' types.

## Size

Reading every table of up to 256 MB as it is added would cost seconds and a replicated blob for tables that
nobody joins to. So those over 32 MB wait for their first join, which also makes a raised limit apply at once.

One limit still covers uploads. A gateway took eight of a user's uploads at once, which would now be 2 GB, so
a large one counts as several.

A coordinator's 200 MB/s would take a quarter of an hour to give 190 MB to 1,000 workers. So workers pass a
lookup on, three children each. I have run that on six real workers and fifty stand-ins, and not timed it on a
large pool. Sending only the columns that a query reads would save more, but would make a blob for each query,
and so send the same rows to a worker many times.

## What was slow

On 32 chunks of 1.5 million rows, joined to three million users:

| Cost | Before | After |
| --- | --- | --- |
| Counting the fan-out, in every job's compile | 270 to 500 ms | 9 ms once it is remembered |
| A scan with a selective filter, for each chunk | 62 ms alone in a slice | 30 ms in a slice of eight |

I guessed that every slice spent 250 ms building a hash table of the lookup. It is about 40 ms: DuckDB hashes
the smaller side, which was the chunk. So longer slices gain nothing for a join with no filter, at 210 ms a chunk.

## A lookup on the left of an outer join

No scan of one chunk knows that a lookup's row matches nowhere. A flag for each lookup row, carried in every
run, would do it in one pass, but would be a new kind of state. It is instead two stages that existed already:
the inner join, and the table's distinct keys. That reads the key column twice, and has no early answer.
