# Many columns of ordered categories failed every query

**Found by:** An independent test of uploads.

**How it showed:** An upload with eight columns of 95,000 was accepted, and then even `count(*)` failed while compiling.

**Cause:** The cap was on each column. DuckDB takes 0.7 s to parse one such type, and a compile spells all of them many times.

**Fix:** The cap is on the sum over the columns, as a job would pool them. Unused categories go first. If that is not enough, a
new upload is refused, and in an earlier release's the largest stay text, as they were.

**Still open:** A query of several uploads pays for the sum of theirs, also for columns that it does not read, and can fail
while compiling. The types would have to reach DuckDB unparsed. `test_a_query_of_several_uploads_near_the_cap` is the expected failure.

**Test:** `test_the_cap_is_on_all_of_an_uploads_columns`, in `tests/purge/test_categories.py`.
