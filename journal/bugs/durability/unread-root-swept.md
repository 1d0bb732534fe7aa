# A failed read let the sweep delete live tables

**Found by:** An independent test of the operator's tools.

**How it showed:** A lone coordinator whose blobs were unreadable for its first seconds later deleted live
tables and answers. Its backups succeeded without them.

**Cause:** `Blobs.get` turned a local read error into `NotFound` when no peer had a copy, and retention then
recorded for good that the table's root had no parts. A blob that failed its hash once was also deleted,
though it might be the only copy.

**Fix:** A read error is `Unavailable`. A root that cannot be read stays unread: no table's blob is swept
meanwhile, and backups and purges' sweeps fail, naming the records that need it. A mismatched blob is kept
until repair replaces it.

**Cost:** A root that is truly lost holds up purges until its table is dropped and its jobs are deleted.

**Test:** `tests/durability/test_unread.py`.
