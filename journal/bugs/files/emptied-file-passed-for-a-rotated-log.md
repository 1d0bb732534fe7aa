# A file with no bytes passed for a rotated log

Found by an independent test on real processes.

**How it showed.** `clicks.csv` was empty after a crash, beside `clicks_eu.csv`. A fresh count fell from 1,010 to 10. A
log whose copy lay outside its table had the opposite fault, and stayed stale.

**Cause.** Any later namesake in the table was taken for the log's copy, and no other file was.

**Fix.** The worker looks beside the log for a later namesake that begins with its old bytes, compressed or not
(`tables/text/rotation.py`).

**Cost.** That start is copied once to a temporary file. A log that is cut with no such copy cannot be told from damage,
so its table is stale until its next line. That stays so. A failed copy over the file, such as `cp` on a full disk, makes
the same call and leaves the same inode with no bytes, and there the replicas are the only copies of its rows.

**Test.** `tests/repair/test_hand_overs.py`.
