# After an upgrade, joins to a small table's `UUID` and `JSON` columns were still wrong

**Found by** an independent test of upgrades.

**How it showed.** An exact count of 0 for 300, even after a refresh.

**Cause.** The table kept the rows that 0.2.0 had stored for joins, which have no note of such types.

**Fix.** The upgrade drops stored rows that lack a note which their table's types call for. The next join reads the files.

**Cost.** A table with such a column has its stored rows read once by each coordinator, to look at their notes.

**Test.** `test_a_small_tables_rows_that_lack_their_types` in `tests/tables/test_old_rows.py`.
