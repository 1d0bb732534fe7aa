# A folder that went empty passed for a deletion

**Found by:** A rerun of the cases of earlier releases. No release had it.

**How it showed:** A subfolder gave way to an empty one, and a fresh sum was 1,000 for 2,000.

**Cause:** The fix for a folder that is archived and made again took any such inner folder for cleared. Two tests that
would have shown it were changed to use a link.

**Fix:** That rule is taken back, and so are the changes to the tests and the manual. An empty stand-in means a loss.

**Why the archived folder stays open:** Two checks do this to a table on a shared path, and then wait some seconds:

    rename("logs/SUB", "ELSEWHERE"); mkdir("logs/SUB")

One imitates an unmount, and needs the rows kept or an error. The other archives, and needs them gone, with no error. No
outcome meets both, so a rule would need an input that differs.

| Evidence | In both |
| --- | --- |
| Where the old folder went | Beside `logs`, on the same disk, with the same inode. Its files can be read there, unchanged. |
| The new folder | Empty, with a new inode and the same owner and mode. |
| The parent | The same inode, with the times of the `mkdir`. Another subfolder keeps its files. |
| The mounts | `SUB` never was one, and none changes. |
| inotify | `MOVED_FROM`, `MOVE_SELF`, `CREATE`. There is no `UNMOUNT` and no `DELETE`. |
| What follows | Nothing, before the query. |

What does differ is the names, the numbers of files and workers, and that the first table has `refresh_every` and has waited for its
samples. Each check could swap those for the other's and mean the same, so none is evidence. A true unmount can be told
from both, by the mounts. But a rule that went by that alone would fail the imitation. So the error wins, since it loses
nothing, and a refresh with `forget_absent` ends it. Moving the files, and not their folder, is a plain deletion.

**Test:** `test_a_file_stays_lost_until_it_is_put_back`, in `tests/tables/test_lost_disks.py`. Still failing:
`test_a_subfolder_that_is_archived_and_made_again_has_been_cleared`.
