# A spare copy such as `_archive_day=1` was counted

**Found by:** An independent test of the clients and readers.

**How it showed:** Its rows counted twice beside `_day=1`, or where `day=1` lay in another folder or on another worker.

**Cause:** A name with an unknown prefix was compared only with the keys in its own folder, underscores and all.

**Fix:** It is compared with every key at its depth, and on other workers. It is refused, and not left out, as it may
be a true key.

**Test:** `test_a_folder_that_may_be_a_partition_is_not_left_out_in_silence` and
`test_a_worker_that_holds_only_a_copy_does_not_add_its_rows`, in `tests/tables/test_ordinary_files.py`.
