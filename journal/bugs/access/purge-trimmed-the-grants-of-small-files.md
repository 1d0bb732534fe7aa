# A purge trimmed the grants of a small table of files

**Found by:** An independent test of the fix for grants that kept an erased value.

**How it showed:** A column was missing from a small table's files during a purge. When it came back, the user who had
been granted it was denied. A larger table kept its grants, as the manual says that every table of files does.

**Cause:** The purge took any entry with stored rows for an upload. A table of files has them too, if it is small enough
to be joined to.

**Fix:** It asks whether the table has no files.

**Test:** `test_a_small_table_of_files_keeps_its_grants_whole`, in `tests/purge/test_named_by_values.py`.
