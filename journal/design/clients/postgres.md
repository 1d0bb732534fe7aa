# The Postgres protocol

## Which port

A port of its own would need a setting, a firewall rule and room in each coordinator's block of ports. A
Postgres client's first byte is zero, and no other's is, so it shares the HTTP port. The price is one peek
for each connection, and no direct TLS as Postgres 17 offers it.

## The catalog

| Option | Verdict |
| --- | --- |
| Match clients' queries, and give stored replies | Each release of each client breaks it. |
| DuckDB's `pg_catalog`, over empty copies of the tables | A query of both the catalog and a table would give a wrong answer, from no rows. |
| Run DuckDB in the gateway | One query could stall or crash all its clients. |
| **Our own views, over a list of the caller's columns, in an executor** | Chosen. It has the executors' limits, and a private table is not there to leak. |

psql's `\d`, SQLAlchemy's reflection and the JDBC driver needed about ten respellings and 30 views.

## Measured

`python -m benchmarks.latency.postgres FOLDER`, once, on a quiet machine of 32 cores with three coordinators and
no TLS. A small answer took 37.7 ms at the median of 100, and 38.9 ms by the Python client. Ten million
rows of four columns, 456 MB as text, streamed at 285, 297 and 312 MB/s to a client that did not parse
them. Binary `numeric`, intervals, JSON and arrays are written a value at a time, and were not timed.

Describing a portal waits for the next message. If that executes it, the answer gives the description, so
most statements are compiled once and not twice.

## Not done

The type of a parameter that the client leaves open is not inferred, and is reported as text. A client that
insists on the server's type, such as asyncpg, must send strings. Superset was not tried.

## What Superset showed

- Every chart with a time range failed, as Superset writes `TO_TIMESTAMP(text, template)`. Templates are now
  respelled as `strptime` formats, which prune the same chunks as a literal.
- With an error target, a chart of two measures was wrong in silence. Bounds stood beside each measure, and
  Superset takes the first columns by place and renames them. A count of 2,920,010 was shown as 9,474,120,748,
  the low bound of the sum before it. Bounds now come after all the query's columns. Python and files keep them
  beside each measure, as 0.1.0 had them, since their readers know of bounds.
