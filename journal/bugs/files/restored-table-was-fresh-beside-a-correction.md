# After a restore, an old copy was fresh beside its correction

Found by an independent test on real processes.

**How it showed.** A file was corrected after a backup, and its worker drained. The restored table had the old rows, and
was not stale.

**Cause.** A replica was never taken to be later than a chunk that named one of its own holders.

**Fix.** Each holder's two stamps are compared.

**Test.** `tests/repair/test_old_disks.py`.
