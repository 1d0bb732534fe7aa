# Pruning spoiled the backups of other folders

**Found by:** An independent test of backups.

**How it showed:** Backups in dated folders shared one `--files` place. `--prune` deleted yesterday's files and exited with 0, and that backup could not be restored.

**Cause:** It asked only the backups in its own folder.

**Fix:** A backup notes its folder in the place before it copies or reuses anything there, and pruning asks every noted folder. One that is missing may be
renamed, unmounted or another machine's, so pruning then refuses. The note of a folder that needs nothing is deleted.

**Test:** `test_pruning_spares_the_backups_in_other_folders_that_share_the_files`.
