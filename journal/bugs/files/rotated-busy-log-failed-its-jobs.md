# After a rotation, a busy log failed every job

**Found by** an independent test of changing sources.

**It showed** as jobs that waited 60 s and failed with "it has changed", for as long as the new file gained 200 lines a second.

**Cause.** A file was inspected by a copy only if it began with the table's chunk. The new file did not, and never held still.

**Fix.** A log that has been begun anew is taken by a proved copy of its whole lines too. A path is a log if it has been seen
to grow, or if a new file has just its chunk's size. Any other must hold still, or each rewrite would be counted in part.

A log that is rotated between the listing and its inspection is left for the next listing, as this one lacks its old lines.

A log that was never seen to grow, and whose old lines are compressed or moved away, looks just like a rewrite. Only time
tells them apart. So a path is also a log once it has been written for 20 s and no refresh could take it. That covers
a new file that never holds still too, which was left out, and kept its table stale, for as long as it was written.
To go by a new inode was rejected: a rewrite that begins with `rm` has one, and a truncated log has none.

**Cost.** Jobs on such a log wait those 20 s, once. A plain text file that takes over 20 s to write is counted as far as its
whole lines go, where its jobs waited or it was left out.

**Test.** In `tests/tables/test_rotation.py`: `test_a_new_log_that_never_holds_still_is_taken`,
`test_a_rotation_after_the_listing_loses_no_rows`, `test_a_log_that_never_grew_is_taken_after_its_old_lines_are_moved_away`
and `test_a_new_file_that_never_holds_still_is_taken`.
