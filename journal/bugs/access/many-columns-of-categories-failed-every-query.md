# Many columns of ordered categories failed every query

**Found by:** An independent test of uploads.

**How it showed:** An upload with eight columns of 95,000 was accepted, and then even `count(*)` failed while compiling.

**Cause:** The cap was on each column. DuckDB takes 0.7 s to parse one such type, and a compile spells all of them many times.

**Fix:** The cap is on the sum over the columns, as a job would pool them. Unused categories go first. If that is not enough, a
new upload is refused, and in an earlier release's the largest stay text, as they were.

A query of several uploads pays for the sum of theirs, so it still failed. The engine now gives DuckDB a long `ENUM` as rows,
under a name that lasts for one statement. To compile a join of a table to three uploads of 95,000 took 47 s, and takes about 8 s
of the 20 s allowed, on a busy machine.

**Still open:** The cost still grows with the sum, also for columns that are not read, so several times as many fail.
An `ENUM` inside a list or a struct is still parsed. `test_the_categories_of_an_unread_column_cost_nothing` is expected to
fail, and `test_a_query_of_several_uploads_near_the_cap` holds that join to the default limit.

**Tried:** Leaving out a column whose name is not in the statement. That took 0.001 s for 0.27 s, but changed the answers of
`FROM t`, `SELECT t`, `SELECT #1` and `t AS x(a)`. Only binding tells which columns are read, and binding needs their types.

**Test:** `test_the_cap_is_on_all_of_an_uploads_columns`, in `tests/purge/test_categories.py`, and
`test_a_long_enum_is_not_parsed_and_is_not_left_behind`, in `tests/test_engine.py`.
