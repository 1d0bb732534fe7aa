# A purge was clean beside outputs and stores that a restore had forgotten

**Found by:** An independent test of what 0.6.0 admits. A `COPY` had come after the backup. Another tester restored one backup twice, and so lost a
synopsis store.

**Cause:** Only the ledger's own records were followed.

**Fix:** A restored cluster searches its `outputs` and the folder of its stores, and names all that it does not know. An old folder of another table
is named if its files differ from those that the backup had.

**Test:** `test_a_restored_cluster_names_what_it_has_forgotten_and_no_folder_in_use`.
