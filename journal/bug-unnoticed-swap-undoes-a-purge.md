# Erased rows return with a folder that a purge did not know to be away (open)

**Found by** reading the fixes for disks that return. The tests show each case.

**It shows** when the old folder is put back after the purge, and its rows are counted. The purge makes no bar in these cases.

| Case | Cause | Why it is not fixed |
| --- | --- | --- |
| The folder is swapped and written to while its table stays, with no refresh between | That looks like any rewritten folder. | Every rewritten partition would leave a bar for good, and older files that are moved in later would be left out. |
| A folder with files from before the drop is in its place, also behind a link | An old file is taken for the old folder's return. | A bar would leave out the files that are there now. |
| The table was dropped, and the worker is down | It cannot be asked. | The record would have to outlast the purge, and its folders' names may be the erased value. |
| The table was dropped, and the folder is not among the 64 that are recorded | It is not asked about. | The record must fit the ledger. |

No fix for these was built.

**Tests,** expected to fail: the last four in `tests/purge/test_swapping.py`.
