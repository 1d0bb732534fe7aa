# A purged table kept the name of a folder that it had given up

**Found by** looking for the mistake of `purge-kept-a-remade-folders-name.md` in a table that is not dropped.

**It showed** when a folder was swapped for an empty one, the table was refreshed with `forget_absent`, and the folder was removed.
After a purge its name, which may be the erased value, was still in a blob on the coordinator.

**Cause.** The table's `Places.unmounted` lists lost folders by path, and a purge carried it over.

**Fix.** Once it has made their bars, a purge keeps only the real mount points, as it does for a dropped table.

**Test.** `test_a_purge_keeps_no_name_of_a_folder_that_a_refresh_gave_up`
