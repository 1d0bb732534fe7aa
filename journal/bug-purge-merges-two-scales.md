# A purge makes two scales one ENUM

**Found by:** An independent test of the latest fixes.

**How it showed:** With `p` of low, mid, high and `r` of low, medium, high, and neither middle value used, `p < r` changes
with a purge.

**Cause:** Both narrow to the same ENUM, and `categories.changes` tells them apart only where a table is made.

**Fix:** None has been tried.

**Test:** `test_a_purge_keeps_two_scales_apart`, which is expected to fail.
