# A folder that went empty passed for a deletion

**Found by:** A rerun of the cases of earlier releases. No release had it.

**How it showed:** A subfolder gave way to an empty one, and a fresh sum was 1,000 for 2,000.

**Cause:** The fix for a folder that is archived and made again took any such inner folder for cleared. Two tests that
would have shown it were changed to use a link.

**Fix:** That rule is taken back, and so are the changes to the tests and the manual. An empty stand-in means a loss.

**Why the archived folder stays open:** Both cases rename the folder to a place outside the table, and make an empty one.
The calls, the events and the folders that are left are alike, and only the user's intent differs. One needs the rows
gone, and the other needs them kept or an error. No rule can give both, so the error wins, since a refresh with
`forget_absent` ends it. Moving the files, and not their folder, is a plain deletion.

**Test:** `test_a_file_stays_lost_until_it_is_put_back`, in `tests/tables/test_lost_disks.py`. Still failing:
`test_a_subfolder_that_is_archived_and_made_again_has_been_cleared`.
