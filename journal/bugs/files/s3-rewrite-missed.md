# A rewrite in S3 was missed, and renewed keys failed an add

**Found by:** An independent test of S3.

**How it showed:** With the store's clock 2 s behind, a join used an old rate for good. An add failed with a bare 400 as
its keys were renewed.

**Cause:** A listing knew an object only by its size and whole seconds. A refused HEAD was explained by a GET, which had
the new keys and so succeeded.

**Fix:** An object's ETag serves as its inode, also in stored tables, and inspection waits for no clock. The HEAD is
sent again if that GET succeeds.

**Test:** `test_a_rewrite_of_one_size_and_time_is_noticed`, in `tests/tables/test_logs.py`, and the last test of
`tests/tables/test_s3_replies.py`.
