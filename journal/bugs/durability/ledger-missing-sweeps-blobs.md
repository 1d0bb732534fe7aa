# A missing ledger was taken for an empty one

**Found by:** A reading of the storage code.

**How it showed:** A coordinator whose `ledger.sqlite` was absent made a new one, served an empty cluster, and
swept every blob.

**Cause:** Nothing compared the ledger's age with the folder's.

**Fix:** Each ledger is given an id at its first start. A new one beside old blobs begins closed, as in a
restore: nothing is swept or served until the ledger is put back or a backup is loaded. That holds for etcd
too.

**Test:** `test_a_folder_without_its_ledger_is_not_swept_and_is_purged_after_a_restore`, in
`tests/durability/test_restored.py`.
