# An earlier release's job with an unused CTE stayed open, and outlived purges

**Found by:** An independent test of the operator's tools.

**How it showed:** A job of 0.2.0 whose unused CTE named a private table was read by everyone after the upgrade. A purge of that table left it, with the erased value in its SQL.

**Cause:** Only new jobs list such tables, and an old job's own list was believed.

**Fix:** An old job's text is parsed for them. Nothing says how they were guarded then, so the job is left to its own user and operators.
A purge of one of them, or of a table beneath such a view, deletes it. A running job keeps them as it starts again.

**Test:** `tests/purge/test_doomed.py::test_an_earlier_releases_job_is_on_the_tables_of_its_unused_ctes`.
