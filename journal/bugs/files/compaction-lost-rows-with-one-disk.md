# A compaction lost rows with one disk

**Found by:** An independent test of tables' files, just after merged files began to be left out.

**How it showed:** With `copies=2`, a compactor wrote its file and deleted two parts of three. The disk was lost, and the sum was 100 for 111, fresh.

**Cause:** Only a file that counts has replicas. The merged file was left out, and the deleted parts lost theirs.

**Fix:** If the parts that are left have replicas, and no longer add up to the merged file, it counts. Those parts then count twice, so the table is
stale until they go. To keep the deleted parts on their replicas would have kept it fresh too, but needs a state in which a witnessed deletion is no end.

**Test:** `tests/repair/test_merged_copies.py`.
