# A lost synopsis that old jobs named failed every backup and held up every purge

**Found by:** The fix of `lost-synopsis-blocked-its-table.md`, which left it open. An audit of storage then showed it on a real cluster.

**How it showed:** One byte was cut from a synopsis on a lone coordinator. The table recovered, but each backup failed with
`no coordinator has the blob` until the jobs that had pinned it were deleted. If the blob was its root, no table's old blobs
were swept and no purge of any table ended. Those jobs' plans could not be read, nor `system.tables` until the table let go of it.

**Cause:** Retention and backups treated all that the ledger names alike, though a synopsis is derived.

**Fix:** Retention knows which blobs are synopses. A root of one that every coordinator lacks is still looked for, but holds up
nothing. A dump lists the blobs that only synopses consist of, and a backup leaves out one that is twice not found, and says so.
A failed read, or an absent coordinator, is still no proof of a loss. Plans and the census do without the synopsis.
A job that names a lost one keeps its answers, but cannot be verified.

**Test:** `tests/durability/test_lost_synopsis.py::test_earlier_jobs_that_name_it_hold_up_no_backup_or_purge`.
