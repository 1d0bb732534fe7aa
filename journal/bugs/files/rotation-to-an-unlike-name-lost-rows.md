# A rotation to an unlike name, just after the listing, leaves rows out

**Found by** a reading of [the fix before it](rotation-after-the-listing-lost-rows.md).

**How it showed.** In a test that rotates `app.csv` to `old/monday.csv` between the listing and the reading, a fresh version had the
new lines and not the old. So had an add, whatever the name. 75 s of such rotations on a real cluster did not hit the gap.

**Cause.** Unless the file is a known log, the only sign of a rotation is a newer file with its stem, in its folder. An add does
not look for it. Nor does a refresh if the folder's own entries have not changed, as when the lines go to a file that was there:
else any busy namesake would starve a new log. The next listing brings the rows: at once in a followed table, and at the next refresh in a pinned one.

**Tried, and undone.** If a text file was not read as it was listed, and did not begin with the table's rows, the worker listed the
source again. It named the newer files that had room for the listed lines, and showed one of these signs:

| The file | The other |
| --- | --- |
| Has another inode | Has the listed inode, or is compressed |
| Is shorter, with the same inode | Any |
| Any | Is named after it, or begins with the rows that the table has of it |

If the survey's listing lacked one of those, the file was left for the next listing, and an add was refused. That closed all cases
but one. But [ordinary exporters give every one of those signs](replaced-files-were-taken-for-a-rotation.md), far more often
than a rotation hits the gap.

**Why it is open.** Only the log's bytes as they were listed could prove a copy, and a listing reads none. The table's rows prove it
only for a log that it has rows of, and the search for them took the square of the number of changed files. To refuse every file
with another inode would never take one that is often replaced.

**Test.** `test_a_rotation_to_any_name_after_the_listing_loses_no_rows` and
`test_an_add_does_not_lack_a_log_that_is_rotated_after_its_listing` in `tests/tables/test_rotation.py`, which are expected to fail.
So is one case of `test_a_rotation_into_a_file_that_has_been_read_loses_no_lines` in `tests/tables/test_exporters.py`.
