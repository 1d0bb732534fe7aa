# A purge made two uploads' categories compare as text

**Found by:** An independent check of recent fixes.

**How it showed:** Two uploads shared low < mid < high. After a purge of one, `a.lv > b.lv` counted 0 for 1, and the `max` of both was `mid`.

**Cause:** A purge must strike unused categories from the `ENUM`, and DuckDB compares two different `ENUM`s as text.

**Fix:** Each such column notes a digest of all its categories, and the ranks of those that it has. A job that reads
different parts of one list pins copies that share one `ENUM`. A made table inherits the note. Keeping whatever another
table lists would never erase a value that both list, and narrowing all tables at once would miss later uploads.

**Cost:** A job of several uploads reads each one's blob once per coordinator, and stores a copy of one that is narrower.

**Test:** `test_tables_compare_by_them_after_purges` in `tests/purge/test_categories.py`.
