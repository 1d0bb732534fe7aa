# A partial deletion was forgotten when the leftover was touched

Found by an independent test of files' last copies.

**How it showed.** A compaction counted twice, in fresh answers.

**Cause.** The record went by chunk id, and a large file gets another when it is touched.

**Fix.** It follows the path and the bytes.

**Test.** `tests/repair/test_partial_deletions.py`.
