# A temporary table was lost to other users' jobs, and rolled back files stayed

**Found by** independent tests of known bugs and of writes.

**How it showed.** A temporary table failed with 40001 once others had run enough jobs. Five refused writes kept 20 MB for a
day, under a quota of 2.

**Cause.** The coordinators did not know what a connection held. So its jobs expired as any others, and its files were kept
for a fixed time.

**Fix.** Such a job is recorded with a lease. Its coordinator asks the gateway every 2 s, and ends the leases that no
connection needs.

**Test.** `tests/writes/test_leases.py`.
