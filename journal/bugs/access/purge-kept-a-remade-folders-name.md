# A purge kept the name of a folder that had been made again

**Found by:** An independent check of the fixes for disks that return.

**How it showed:** A table was dropped, its folder `ann@example.org` was deleted and made again, and the name was purged. The folder's name
stayed in the ledger for good.

**Cause:** The empty folder counted as lost. Its bar was keyed by its path, and the record of former folders kept it too.

**Fix:** A bar's key has a 64-bit digest of the path. After a purge the record keeps only real mount points, as the bars stand for the rest.

**Test:** `tests/purge/test_returning.py::test_nor_does_it_keep_the_name_of_one_that_was_made_again`.
