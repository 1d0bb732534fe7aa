# A lake was read whole again for a new column

**Found by:** an independent test of the hashing of whole files.

**How it showed:** After a column was added to a Delta table in S3, its refresh fetched all 38 MB. Jobs wait for a
refresh that takes over 30 s. Each file that gained deleted rows was inspected in the same way.

**Cause:** Every inspection hashed the file, though only the log had changed.

**Fix:** A lake's file keeps its hash if its ETag, or its fingerprint and change time, are the same.

**Test:** `tests/tables/test_contents.py`.
