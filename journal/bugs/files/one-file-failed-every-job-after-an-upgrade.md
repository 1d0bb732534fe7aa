# One doubtful file failed every job after an upgrade

**Found by:** An independent test of what 0.6.0 admits. A file of one day lacked its last line end, which 0.5.0 had accepted.

**Cause:** An upgrade assembled all the files as an add does, and spared only lost ones.

**Fix:** Jobs get a stale version without the files that are refused, changed, damaged or only on absent workers. To find the refused ones, a table
of one typical file gains the others, by the rules of a refresh. A job that rules out their folders is fresh.

**Test:** `test_a_file_at_fault_makes_only_its_own_partition_stale`.
