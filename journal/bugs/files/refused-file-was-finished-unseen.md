# A refused file was finished and moved unseen, and the old one still counted

**Found by:** A review of the fix in file-that-moved-on-unread.md, and then a test on real processes.

**How it showed:** A file had only replicas. Half of another lay at its path for over 10 s, and was refused. Between two
looks it was finished, and renamed or deleted. A fresh answer had the old file, and any renamed one too.

**Cause:** A refused path that went raised no doubt, so that deleting a bad copy clears its table. Nothing said whether
what went was still what had been refused.

**Fix:** A look names the files that were written to or moved after the listing that the table was made from
(`Seen.touched`). Only a plain deletion of the refused file is excused. Otherwise the old file is in doubt.

**Cost:** To move such a bad copy away, and not delete it, leaves the table stale until a refresh with `forget_absent` or
`remove`. It may be finished elsewhere.

**Test:** `test_it_is_in_doubt_though_the_other_had_long_been_unreadable`, in `tests/repair/test_passing_files.py`.
