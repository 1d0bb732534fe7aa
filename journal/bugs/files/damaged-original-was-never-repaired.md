# A damaged original was never repaired

Found by an independent test of files' last copies.

**How it showed.** Jobs fell back on the replica and told nobody. One more lost disk lost the file.

**Cause.** Failed reads and the daily pass checked only replicas, and a verdict on an original lapsed in ten minutes.

**Fix.** A worker proves an original whose read failed, and reports it. The repair goes through originals daily, and keeps each
verdict in the table's state.

**Test.** `tests/repair/test_rotten_originals.py`.
