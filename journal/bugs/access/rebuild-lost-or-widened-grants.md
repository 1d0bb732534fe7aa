# Rebuilding a made table dropped its grants, or let any private column through

**Found by** an independent test of statements and grants. The race was found by this bug's own tests.

**How it showed.** The same nightly `CREATE OR REPLACE TABLE` silently ended every grant, if a source was stale or the
job moved. Granted again, the table then kept its readers whatever private column it was rebuilt from.

**Cause.** The job was taken to read every column: when stale, after a move, and when its answer arrived before the
planner had said what it reads. That was recorded as `*`, which covered any later column.

**Fix.** Staleness no longer counts towards what a table is made from. A move keeps what the job reads, and adds the
columns that the table has gained. An answer is stored with the job as it was recorded. A `*` covers only a `*`.

**Cost.** If a source's columns change while a rebuild runs and moves, those who may not read them still lose their grants.

**Test.** `tests/access/test_made_tables.py`.
