# DuckDB lost or changed a CSV file's rows in silence

**Found by:** An independent test of file readers.

**How it showed:** A wrapped header, a stray quote or a title left no rows, or one too few. CR CR LF put a
line feed in keys. A field too many passed if the last was empty.

**Cause:** DuckDB guesses the line end from the first break, and its reading was checked only if it failed.

**Fix:** Python's `csv` decides a file's rows (`tables/records.py`). DuckDB reads the file itself only if it finds
the same rows, in order and to the character. Otherwise each scan gives it a plain copy (`tables/copies.py`).
Text tables are inspected again at the upgrade.

**Tried:** Comparing only the counts of rows and characters, and trying DuckDB's `new_line` and `skip` until they
agreed. Of 400 random files, 12 were still read wrongly and 76 were refused.

**Cost:** Adding 82 MB of CSV took 4.9 s of CPU for 2.7 s. A file that needs a copy takes 10.9 s to add, and
2.9 s for 0.3 s to scan (one run each, on a busy AMD EPYC). A stored dialect gains `is_copied`.

**Test:** `test_what_pythons_writer_saves_is_read_back` and `test_it_reads_as_a_clean_file_does`, in
`tests/tables/test_copies.py`, and `test_no_row_is_lost_or_changed`, in `tests/tables/test_odd_text.py`.
