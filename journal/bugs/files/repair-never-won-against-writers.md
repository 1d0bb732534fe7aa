# Lost copies were never restored while files were announced

Found by an independent test at scale.

**How it showed.** With 20,000 files and five announcements a second, 500 files stayed short, and drains never ended. Nothing was
logged.

**Cause.** A round committed only if the table had no new version since it began. So did an inventory, and the removal of spare
replicas.

**Fix.** `copy_records` plays the changes onto the newest version by chunk, in the announcers' own turn. Spare replicas are
checked by chunk too.

**Test.** `tests/repair/test_copy_records.py`.
