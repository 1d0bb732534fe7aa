# An upgrade made a pinned table take rewritten files

**Found by:** An independent test of this round's fixes of sources.

**How it showed:** A pinned CSV table answered from a file that had been rewritten, with no refresh.

**Cause:** The new inspection took whatever lay at each path.

**Fix:** It is committed only if each file is the pinned one. Otherwise all jobs on the table fail by the
name of the file until a refresh, as the old reading cannot be checked.

**Test:** `test_an_upgrade_takes_no_change_into_a_pinned_table`, in
`tests/tables/test_ordinary_files.py`.
