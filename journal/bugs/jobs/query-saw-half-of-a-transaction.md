# A query saw half of a transaction

**Found by** two independent tests of writes, one of which checked a record of 15,000 queries.

**How it showed.** A view over a lookup and an Iceberg table counted 990 or 1,010 of 1,000 rows, with no fault. After an
outage of the workers, the gap was as long as the job.

**Cause.** `Following.for_job` gave an Iceberg table's newest version after it had waited, and `Repinning` moved one table
alone. A transaction's own queries also waited between reading one entry and the next.

**Fix.** A written table keeps the version that `Resolver.resolve` took, and that takes all from one view. Its files never
change, so it is never stale for want of a listing. That also ends a `DELETE` that failed as stale after a pause. A job moves
on from a lost file only if it has no other written table.

**Test.** `tests/writes/test_one_revision.py`, and `tests/faults/test_transfers.py`, which also catches a planted torn read.
