# A purge that repeated itself after a restore deleted newer files

Found by a review of the care of last copies.

**How it showed.** A file came after a backup that held an open purge, and then lived only as a replica on an absent
worker. After the restore, a fresh sum was 2 for 12.

**Cause.** A purge deletes each replica that no table names and that is older than the purge. A repeat had a time of its
own, and the restored history did not know the file.

**Fix.** The age is compared with the time at which a user asked, `Purge.asked`.

**Test.** `tests/repair/test_hand_overs.py`.
