# Numbered rotations of a busy log stall its jobs

**Found by:** An independent test of the latest fixes.

**How it showed:** At 200 lines a second, with `app.1` renamed to `app.2` every 2 to 9 s, jobs took 36 to 62 s, and one was
still running at 70 s. That was one run. Rotations by date were fine.

**Cause:** A busy file is taken only if it is known for a log. That knowledge was lost in two ways, and then no refresh took
the file until its writer paused. Each further rotation lost chunks beside a file that was left out, so no version was made.

- A listing fell between the last rename and the making of the new file. The first rename prompts one, so numbered rotations
  meet this most. The path left the table, and came back as a new file. A trace showed this.
- The log was rotated before a refresh had seen it grow, and its old file no longer had the chunk's size.

Refreshes were also slow, as [inspections lost their urgency](outrun-coordinator-went-stale.md).

**Fix:** A follower remembers for ten minutes the logs that its table has lost. A path is also a log if its chunk's inode is at
another path, or if it has been [written for 20 s](rotated-busy-log-failed-its-jobs.md).

**Open:** A numbered rotation changes every numbered file, so all are inspected again, and a refresh that the next rotation
overtakes is void. With five such tables on one worker and a starved machine, 12 CSV files took 3 to 19 s, and jobs waited 18
to 65 s. No fresh answer was wrong. A renamed file could keep its summaries once its fingerprint is proved. That was not
tried. A job that still needs a numbered file would start again even then, as under any
[steady deletion](steady-deletion-failed-long-jobs.md).

**Test:** `test_a_log_is_still_one_after_a_listing_in_the_midst_of_its_rotation` and
`test_a_busy_log_is_taken_if_it_grew_unseen_before_it_was_renamed`, in `tests/tables/test_rotation.py`.
`test_a_version_is_made_though_rotations_come_faster_than_all_files_are_read` is expected to fail.
