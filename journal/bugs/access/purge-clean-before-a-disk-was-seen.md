# A purge was clean before a returning worker's disk was seen

**Found by:** an independent test of the operator's tools.

**How it showed:** A worker that was down for a purge started before its disk was mounted. The purge ended, while
replicas still gave the erased value. No purge followed when the corrected file appeared.

**Cause:** A chunk counted as unchanged because it was still in the table, where its replicas kept it.

**Fix:** A purge keeps each chunk as unseen until an original is listed, reports those in `unseen_files`, and runs again
if one leaves the table.

**Cost:** A table with files that survive only as replicas has no clean purge until they are put back or given up.

**Test:** `tests/purge/test_unseen.py`.
