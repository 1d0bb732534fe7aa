# A working folder with brackets was taken for a pattern

**Found by:** An independent test of the clients.

**How it showed:** In `run[1]`, `'*.csv'` read `run1/*.csv`.

**Cause:** The folder was joined to the source as it was.

**Fix:** The part that the user did not write is escaped.

**Test:** `test_the_working_folder_is_no_pattern` in `tests/client/test_wholeness.py`.
