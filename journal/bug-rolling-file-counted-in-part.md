# Half a text file was counted beside a deletion

**Found by:** An independent test of the fix for rolling folders. No release had it.

**How it showed:** A writer added 50 rows, and 50 more 0.7 s later, while an old file was deleted. Fresh counts had half
the file: 7 of 105 in a rolling folder, and 20 of 120 in a quiet one if the first half was renamed into place.

**Cause:** That fix skipped the wait of 1.5 s after any rename, and in a rolling folder after a first close.

**Fix:** A close is no sign that a file is whole. A rename is one, as the manual says, but the wait is skipped only
while the folder rolls, and not for a minute after a renamed file has been written to. So a part can still count only
if it is published by a rename into a rolling folder, and is the first there to be added to.

**Cost:** Jobs wait for the first 6 to 9 s of rolling. Files that roll each second and are written in place starve
jobs, as in 0.4.0: no event tells a writer's last close from an earlier one.

**Test:** `test_only_a_renamed_file_need_not_lie_still_and_only_where_whole_ones_roll`, in `tests/tables/test_rolling.py`.
