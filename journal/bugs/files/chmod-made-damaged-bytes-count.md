# A `chmod` made damaged bytes count

Found by an independent test of files' last copies.

**How it showed.** A bit had rotted in an original. After a `chmod` the sum changed, and the sound replica was removed.

**Cause.** Any new change time with other bytes was a witnessed rewrite.

**Fix.** A worker is no witness if the inode and size are the same and the file was not modified after it was listed. The bytes
are then a rival. Shared storage is not covered.

**Test.** `tests/repair/test_rotten_originals.py`.
