# The command could not count identical files

**Found by:** The tests of the shell, once an add began to refuse a series of identical files.

**Cause:** The refusal advises `accept_duplicates`, which the command's own cluster had no way to be told. So such a folder could no longer be queried at all.

**Fix:** `query` and `shell` pass `--accept-duplicates` on. It is a part of the cache's key, so that a later command without it is refused again.

**Test:** `test_identical_files_count_only_if_that_is_asked_for`.
