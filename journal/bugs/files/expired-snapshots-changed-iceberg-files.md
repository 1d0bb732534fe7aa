# Expiring an Iceberg table's snapshots made its files look changed

**Found by:** An independent test of the fix for a column that takes an old name.

**How it showed:** A table had a name mapping, and a column that was dropped and added again. Once its snapshots expired,
every job on a pinned table of it raised `Stale`. One that followed refused the files with no ids that it had been reading rightly.

**Cause:** The names that a file may not use follow from the snapshot that added it, and were compared as part of the file.

**Fix:** Two listings of a file are alike whatever those names are, if both have looked for them. A new schema or
mapping still has it inspected again.

**Left open:** 0.4.0 did not look, so its pinned table of such a source is stale until it is refreshed, as it may be misread.

**Test:** `tests/tables/test_pinned_iceberg.py`.
