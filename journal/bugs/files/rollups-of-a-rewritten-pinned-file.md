# On a pinned table, rollups counted a rewritten file's old rows

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** It did so on workers' disks, where a scan fails by the file's name.

**Cause:** Only shared files were checked as they were counted.

**Fix:** While a pinned table lacks a file, its jobs get no synopsis and reuse nothing.

**Test:** `test_rollups_do_not_stand_in_for_a_pinned_file_that_was_rewritten`, in
`tests/tables/test_proving.py`.
