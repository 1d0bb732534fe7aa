# A disk that was mounted late with no file left kept its files in fresh answers

**Found by:** A reading of the fix in late-mount-kept-deleted-files.md, and then a test on real processes.

**How it showed:** A replicated file was deleted while its worker was down, and the worker started before its disk was
mounted. That disk had no other file of the table. Fresh answers went on counting the deleted one.

**Cause:** A lost disk was known to be back only by a folder with files. The listing was empty before and after.

**Fix:** While a table remembers a lost disk, each look also asks the worker whether the very folders are back
(`doubting.back_empty`). If they are, with none of the files, those are in doubt: the disk may have been cleared for a
new start. A pinned table finds this at its next refresh.

A first version also asked about lost disks of shared paths, which no worker is named for. Such a table could then not be
followed or refreshed. `tests/faults/test_disks.py` caught it.

**Cost:** One more call to such a worker at each look, which examines the lost files' folders. It goes on until the disk
is back or those files have left the table.

**Test:** `test_a_disk_that_is_mounted_late_with_no_file_left_puts_them_in_doubt`, in `tests/repair/test_forgetting.py`.
