# After an upgrade, a table went on counting a spare copy of a partition

**Found by:** An independent test of the operator's tools.

**How it showed:** A table of 0.2.0 with `_tmp_day=2/` beside `day=2/` still gave 30 for 20, marked stale, and every refresh failed.
Parquet tables that a fresh add refuses for a folder's name or long number went on answering too.

**Cause:** Only a listing knew the new rules. A file that leaves the listing but still exists is taken to have been away for a moment, so it
was kept. Nothing held an old table's own paths to the rules, and a pinned table is never listed.

**Fix:** The upgrade applies the listing's rules to the table's paths, holder by holder. Copies leave, with the columns that only they had.
A folder in doubt, or a long number beside floats, fails the table's jobs with the reason.

**Test:** `tests/tables/test_old_tables.py`.
