# An upgraded table kept 0.3.0's misreadings

**Found by:** An independent test of the known issues.

**How it showed:** Flink's folder of nulls was still a value, and a repeated map key had its first value.

**Cause:** Stored shapes lacked the quirks, and nothing looked for them.

**Fix:** The upgrade marks just those files as outdated, so they are inspected before any job. Those that are read as
before keep their chunks. A lake's files are left as they are, since a pinned one has no stored schema to inspect them
by. The types that a made table lost cannot come back.

**Cost:** Parquet files with maps are inspected once more. `Shape` has a new field.

**Test:** The last two tests of `tests/tables/test_named_doubts.py`.
