# Purges skipped a folder whose ledger had been restored

**Found by:** An independent test of the operator's tools.

**How it showed:** A purge returned clean, with the value still in the ledger's files.

**Cause:** The folder's mark was a revision of the old ledger, above any in the new one.

**Fix:** The mark holds the ledger's id too, and must match exactly.

**Cost:** A cluster that has ever purged cleans each coordinator's disk once more after the upgrade.

**Test:** `test_a_folder_without_its_ledger_is_not_swept_and_is_purged_after_a_restore`, in
`tests/durability/test_restored.py`.
