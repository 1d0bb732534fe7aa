# Erased rows returned with a folder that a purge did not know to be away (in part open)

**Found by** reading the fixes for disks that return.

**It showed** when the old folder was put back after the purge, and its rows were counted. The purge had made no bar.

| Case | Cause | Fix |
| --- | --- | --- |
| The folder was swapped and written to while its table stayed | That passed for a rewritten folder. | A survey notes each folder that has another identity and has lost files. |
| A corrected folder from before the drop was in its place, also behind a link | An old file passed for the old folder's return. | The identity decides, and not the files' age. |
| The table was dropped, and the worker was down or did not answer | It was never asked. | Its folders stay in the record, and it stays on the purge's list. When it returns it is asked, the bars go to any table that was added meanwhile, and the coordinators clean their disks again. |
| The folder was not among the 64 that a drop records | It was not asked about. | If the record is full, the purge lists the source. Any other folder with no file from before the drop counts as swapped. |

A swap's bar ends at the oldest file that is seen in the new folder, then or later. A correction is newer than what it corrects, so
the bar catches the old files and none that the purge saw. No record has a new field.

**Cost.** A table has a note for each uppermost folder that was swapped, and a purge turns each into a bar of about 35 bytes. A folder
whose files are older than all that were there, and which is moved in after the purge, must be touched. A purge keeps a dropped table's
folder names for a worker until that returns or is forgotten.

## What stays open

| Case | Why the stored evidence does not do |
| --- | --- |
| The folder in its place has a file that is older than the erased one | A bar is a folder and a time. One that caught the erased file would also leave out the files that are there, from any later table. After a drop nothing tells this case from that of a corrected folder, so the purge cannot refuse just this one. It needs a stored list of the files that a bar spares. |
| A folder that the drop had no room for is swapped for one with files from before the drop | Its old identity is stored nowhere, and its files are as old as those of any untouched folder. To bar all such folders would leave a bar for each partition. It needs the whole list in a blob, which is a new format. |
| A name has 4,096 bars and notes already | Bars are never lifted and lie in one record of the ledger, so further swaps are not noted. |

A folder that is moved away with nothing in its place is a deletion, as it always was.

**Tests.** `tests/purge/test_swapping.py`. The first two open cases are expected to fail there, and the third in
`tests/tables/test_mount_notes.py`.
