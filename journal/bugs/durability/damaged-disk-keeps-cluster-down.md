# One damaged disk kept all three coordinators down

**Found by:** An independent test of the operator's tools.

**How it showed:** After a full stop, the member with the longest log had a damaged database. It died twice a
second, and the third was never let start.

**Cause:** `starters` always chose the longest log.

**Fix:** A disk that is known to be damaged counts as empty. It is one of the minority that may be bad, so the
best of the other logs holds every acknowledged write.

**Test:** `test_one_damaged_disk_does_not_keep_the_others_down_after_a_full_stop`, in
`tests/ledger/test_damage.py`.
