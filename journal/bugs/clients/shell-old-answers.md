# The shell gave old answers for a named table or a view

**Found by:** An independent test of the clients.

**How it showed:** A file that had just been added was not counted, in 29 queries of 29.

**Cause:** Only paths that the query itself quoted were listed again.

**Fix:** So are those of `--table`, and those beneath views.

**Test:** `test_the_shell_counts_a_file_as_soon_as_it_is_there` in `tests/cli/test_reading.py`.
