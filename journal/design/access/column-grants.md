# How a column is hidden

## The problem

A table with one column of e-mail addresses had to be wholly private. Hiding the column means more than
refusing queries that name it: `*`, whole rows, hints, summaries, a job's log and other users' jobs all tell of it.

## Options

| Option | Verdict |
| --- | --- |
| Compile as usual, and refuse if the plan lists the column | Hints and DuckDB's errors name it first. `*` would fail. A lookup goes to DuckDB whole, and no plan lists its columns. |
| Rewrite the text, with a subquery in place of the table | Errors would point into text that the user did not write. |
| **Compile against a schema without it, and pin a copy of each lookup without it** | Chosen. No pass of the compiler knows about access, so none can forget it. |

A narrowed lookup is a blob like any other. So workers' caches, reuse and kept runs, which are keyed by blob ids,
needed no change. It costs one write to a majority for each list of columns.

Grants list what may be read, and not what may not. Tables follow their source, and a new column must not
be open by default.

## Other users' jobs

A job records the columns that it reads, in the commit that creates it. For its own table that is the plan's
list, and any column named in the text. For lookups it is found from the syntax, and errs towards all.
Working this out when a job is listed would parse thousands of texts in the front process.

## Paths

At first a grant was refused if it left out the column of a `key=value` folder. That held only at the moment of the
grant, and only for folders named in that way. Checking again at each refresh would leave a table stale for the sake
of a grant, and would still miss `alice.parquet`. So a limited caller is shown no path at all, and a partition
column can now be hidden like any other. Errors are made in dozens of places, and paths hold spaces, so a text with
any sign of one is withheld whole. That also withholds the odd error that only quotes a slash.

## What the tests found

A test fetches every route as a limited user and searches the bytes. Three things told of a hidden column though
no query read it: a job's log names the keys of the rollup that served it, the reason why a table is stale
quotes the value that did not fit, and the blobs for `verify` hold every column's ranges.

One mistake reached the main branch for a short while. The job's new fields were not classified in
`model/shortcuts.py`, which turned all reuse off, and the tests of hidden columns passed all the same. One of them
now requires that an answer is reused among those who see the same columns.
