# A replica that was named late hid a remade folder

Found by the model of files, in 8 of 11 seeds, after the fix for swapped trees.

**How it showed.** A folder was swapped just after its file's replica was made. The file then counted in fresh answers, for good.

**Cause.** The table had yet to name the replica, so the file was lost, and not in doubt. Once it had, nothing said that the disk
was still the same.

**Fix.** `SourceState.remade` remembers that.

**Test.** `tests/repair/test_remade_folders.py`.
