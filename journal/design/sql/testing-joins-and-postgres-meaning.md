# Joins and Postgres's meaning, tested with the older features

A tester who wrote neither feature ran them on local clusters of three workers with `lookup_mb=2`, against DuckDB and
against release 0.3.0. The machine's load was about 50 on 32 cores, so the times are rough.

## A top N lost its early answer over Postgres

**How it showed.** Twenty top-N queries ran on 2 million rows with no rollups and an error of 25%, each with nulls last
and with nulls first. Nine were ready early with nulls last. With nulls first, five of those waited for the exact answer, and
one was ready later. Comparing exact answers and access paths had not shown this.

**Cause.** A group that has not been seen has no value yet, so it was taken to be possibly null. With nulls first it
could then lead the answer.

| Option | Result |
| --- | --- |
| Prove from the summaries that the measure is never null | Chosen. The delayed query is ready at its first snapshot again. |
| Keep nulls last when an error is set | Rejected, as a setting for speed would change the rows. |
| Call the answer ready though a null may lead it | Rejected. In the same sample, exact answers did begin with 2 to 64 null groups. |

The other five sum a column that has nulls, and still wait. With `WHERE won` that column has none, but no summary
proves it. `waiting_on` and the manual now say to write `NULLS LAST`.

## Smaller faults

- `1000 / 10` was refused, though both meanings agree. Constants that divide evenly now run.
- `sum(x) / 1e6` bound the whole query to learn the dividend's type. Looking at constants first took the rewrite from 9.5 ms of
  CPU to 2.5. A query that needs types, as with `round(avg(x)::numeric, 2)`, still pays about 13 ms.
- The manual said that `autocommit` lets a script write several names. One message is still one transaction, so it needs `COMMIT`s.

## What held

- About 440 queries ran over Postgres on both versions: drill-downs, a week of questions, journeys, nested cases and forms written after
  those of dashboards. The rows differed only by nulls first, refused integer division, `::numeric` and `date_trunc` of a date.
  Of 120 drill-downs, 10 are now refused for `count / count`, and 8 have other rows.
- No drill-down or question of the week lost a rollup or any pruning. A first run seemed to show losses, but it had looked at the newest
  job while other scripts were submitting. The nested cases and journeys were not run again, so their access paths are unchecked.
- The release's examples ran unchanged, but for those that need S3, TLS or a shell inside a cluster, which were not tried.
- 26 joins and windows gave DuckDB's rows through Python, HTTP and Postgres, and ten of them through the command, at 0.75 and 3 million
  rows. They read views, ENUMs, CSV, JSON, and both lakes with deletes and renames, in other time zones and after files changed.
- Of 46 more over Postgres, 45 gave DuckDB's rows. The other compares rows with nulls, and gave the count that Postgres's rule calls for.
- No hidden column, value or path showed in an error, log, plan, story, `explain` or `verify`.

## Times

| Seconds, median of 3 | DuckDB | Python | HTTP | Postgres | Command |
| --- | --- | --- | --- | --- | --- |
| A join that gives 3 rows | 0.07 | 0.28 | 0.29 | 0.30 | 0.98 |
| A join that gives 1.1 million sorted rows | 0.27 | 1.07 | 1.09 | 1.62 | 1.99 |

Before the fixes, three drill-downs over Postgres took 70, 44 and 64 ms, against the release's 51, 37 and 42. Afterwards they took
75, 80 and 84 ms against 64, 42 and 50, but that cluster was new, while the release's had built rollups for its traffic.
