# Views and statements

## The problem

Tools send `SHOW TABLES`, `DESCRIBE` and `information_schema` before any query, and analysts want to name a
filter or keep a result. Only the Postgres gateway had a catalog, and no protocol could write by SQL.

## How a statement runs

| Option | Verdict |
| --- | --- |
| Each client reads the statement, and calls a route for it | Three clients and two protocols would each need the reader. |
| The gateway runs it, as it does Postgres's catalog | Python and HTTP expect a job from a submit, and would need a second kind of reply. |
| **Every statement is a job** | Chosen. Retries, waiting, formats, paging and the audit log came for nothing. |

It costs two commits, even for `SELECT 1`. So the Postgres gateway still answers a query with no `FROM`, or of
`pg_catalog`, without a job. Both take the rows of `information_schema` from `model/information.py`.

The write is a call to the catalog like any other, named after the job. So a repeated submit, or the job's next
owner, finds its receipt. The table of a `CREATE TABLE AS` is stored before the exact snapshot is committed, and
not in the same commit, which would have needed a second path for the limits on uploads. The cost is that a cancel
between the two leaves a table whose job says that it was cancelled.

## Where a view is written out

At submit, into the job's own request. Reuse, the check for the clock, column grants and `verify` then see only
tables. Had the planner done it, each of those would have needed the views' texts in its key, and one that forgot
would have given a stale answer.

A view has its reader's rights. With its maker's, it would have been a second way to grant, which the audit of
grants does not see.

## A wrong guess

`DROP TABLE` first dropped any table that its caller might drop by other means. A test that had always sent
`DROP TABLE events`, to see it refused, then took the table from every test after it. A tool could do the same with
an operator's token, and a table's synopses take hours to build. SQL now drops only what has no files.
