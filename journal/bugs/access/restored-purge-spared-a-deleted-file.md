# A restored purge was clean while a replica had an erased file

**Found by:** An independent test of the fix for restored records, on real processes.

**How it showed:** A purge awaited a worker, on which a file had been deleted. The file got a new replica meanwhile. The
table was dropped, and the cluster was backed up and restored. The worker returned and the purge was clean, but the
file lay in `file-copies/removed`. Without the restore, it was erased.

**Cause:** A restored purge spared every replica that was labelled after it began, even once the file was known to be deleted.

**Fix:** It spares none that has been removed, nor one whose original's worker says that it was deleted.

**Left:** If that replica's keeper is absent for as long as the original's worker is back, nothing tells the two cases
apart, and the replica stays set aside until another purge. This was only read.

**Test:** `test_it_erases_the_replicas_that_were_made_while_it_awaited_a_worker`, in `tests/repair/test_restored_purges.py`.
