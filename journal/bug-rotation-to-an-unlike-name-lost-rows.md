# A rotation to an unlike name, just after the listing, left rows out

**Found by** a reading of [the fix before it](bug-rotation-after-the-listing-lost-rows.md).

**How it showed.** In a test that rotates `app.csv` to `old/monday.csv` between the listing and the reading, a fresh version had the
new lines and not the old. So had an add, whatever the name. 75 s of such rotations on a real cluster did not hit the gap.

**Cause.** Unless the file was a known log, the only sign of a rotation was a newer file with its stem, in its folder. An add did
not look for it.

**Fix.** If a text file was not read as it was listed, and does not begin with the table's rows, the worker lists the source again,
once for the batch. It names the newer files that have room for the listed lines, and show one of these signs:

| The file | The other |
| --- | --- |
| Has another inode | Has the listed inode, or is compressed |
| Is shorter, with the same inode | Any |
| Any | Is named after it, or begins with the rows that the table has of it |

If the survey's listing lacks one of those, the file is left for the next listing, and an add is refused. To refuse every file with
another inode was rejected: one that is often replaced would never be taken.

**Cost.** That listing. A log that is only appended to never needs it, once the table has some of its rows. A replaced
file waits for the next listing if a larger new file has reused its inode. With both three times a second, on ext4, the table lagged
by up to 5 s, as it did before, in one run of 45 s each.

**Open.** A log is copied to an unlike name and truncated, and outgrows its listed size, all between the listing and the reading,
while the table has none of its lines. The listing and the files are then just those of a log that grew while another file arrived.
To wait in that case would starve each new log in a folder that keeps gaining files. Only the log's bytes from before the listing
could tell, and a listing reads none. The next listing brings the rows.

**Test.** In `tests/tables/test_rotation.py`: `test_a_rotation_to_any_name_after_the_listing_loses_no_rows`, whose last case is
expected to fail, `test_an_add_does_not_lack_a_log_that_is_rotated_after_its_listing` and
`test_a_file_is_taken_though_it_changes_as_another_arrives`.
