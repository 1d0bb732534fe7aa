# Dates met some instants in UTC, whatever the zone

**Found by:** An independent test of clients, against pandas and PostgreSQL.

**How it showed:** In New York's zone, `date_trunc('day', ts) IN (SELECT day FROM holidays)` counted 0 for 24. So did `= ANY` with a list
of dates. A zoned column in nanoseconds, as pandas 2 saves one, was compared with a date's midnight in UTC, and a day's sum was 756 for 852.

**Cause:** Both are DuckDB's, so no differential test saw them. Its binder casts a subquery's side with the cast that knows no zone.
Its casts between `TIMESTAMPTZ_NS` and dates, `TIMESTAMP` and the coarser units know none at all.

**Fix:** `plan/reading/zones.py` names those casts. The reader of plans keeps the first kind written out, and takes the second
through `TIMESTAMPTZ`. The optimizer would work out a constant's cast before any reader sees it. So outside UTC a join's query is
first bound as written, and if it has such a cast, that printed form is what the optimizer gets.

**Cost:** Outside UTC, planning a join or a window binds its query once more.

A query of lookups alone whose `LIMIT` is a percentage or a subquery has no tree, and DuckDB runs its text. If it has such a cast,
it is now refused, with the cast to write.

**Test:** `tests/sql/test_zoned_casts.py`.
