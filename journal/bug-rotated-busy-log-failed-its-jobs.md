# After a rotation, a busy log failed every job

**Found by** an independent test of changing sources.

**It showed** as jobs that waited 60 s and failed with "it has changed", for as long as the new file gained 200 lines a second.

**Cause.** A file was inspected by a copy only if it began with the table's chunk. The new file did not, and never held still.

**Fix.** A log that has been begun anew is taken by a proved copy of its whole lines too. A path is a log if it has been seen
to grow, or if a new file has just its chunk's size. Any other must still hold still, or each rewrite would be counted in part.

A log that is rotated between the listing and its inspection is left for the next listing, as this one lacks its old lines.

**Test.** `test_a_new_log_that_never_holds_still_is_taken` and `test_a_rotation_after_the_listing_loses_no_rows`

**Open.** A log that was never seen to grow, and whose old lines are compressed or moved out of the source, looks just like a
rewrite. `test_a_log_that_never_grew_is_taken_after_its_old_lines_are_moved_away` is expected to fail.
