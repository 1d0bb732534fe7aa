# `purge --status` exited with 0 when it was not clean

**Found by:** An independent test of the operator's tools.

**Cause:** The command exempted that option.

**Fix:** One rule for both.

**Test:** `test_a_table_that_keeps_an_old_file_is_named_until_it_is_dropped_and_purged`.
