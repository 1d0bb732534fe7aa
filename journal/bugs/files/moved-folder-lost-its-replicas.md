# A folder that was moved away at a drop lost its replicas

**Found by:** A review of the fix in cleared-folder-came-back-after-a-drop.md.

**How it showed:** A table was dropped just as its folder was moved away and made again. The files counted as deleted,
and their last replicas went after a day.

**Cause:** One verdict decided both whether a file counts and whether its replicas stay.

**Fix:** They are decided apart. No failure of a disk swaps a plain folder under the same parent, so a user took the
files out, and a new table rightly lacks them. But nobody is known to have deleted them. So their replicas stay set
aside, whatever later comes to the folder, and the table's warnings name them. Only if the new folder has the old one's
inode was that one deleted.

To take them back and call the table stale was rejected. A plain reload would then count rows that the user has removed.

**Cost:** Such replicas take room until a purge of the name, also where the old folder was deleted later.

**Test:** `test_a_folder_that_is_moved_away_between_a_drop_and_an_add_keeps_its_replicas`, in
`tests/repair/test_plain_use.py`.
