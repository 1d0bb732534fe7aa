# DuckDB lost or changed a CSV file's rows in silence

**Found by:** An independent test of files as users save them.

**How it showed:** A wrapped header, a stray quote or a title left no rows, or one too few. CR CR LF put a
line feed in keys. A field too many passed if the last was empty.

**Cause:** DuckDB guesses the line end from the first break, and its reading was checked only if it failed.

**Fix:** Every file is also read by Python's `csv`, and the two must agree on rows and characters. Other
settings are tried until they do. Text tables are inspected again at the upgrade. Adding a file of 2 million
rows took 4.0 s for 1.2 s (an idle AMD EPYC, medians of 3).

**Test:** `test_no_row_is_lost_or_changed`, `test_any_mix_of_line_ends_is_read_rightly`, in
`tests/tables/test_odd_text.py`.
