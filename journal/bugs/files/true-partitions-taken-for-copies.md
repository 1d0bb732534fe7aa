# True partitions were taken for spare copies

**Found by:** An independent test of this round's fixes of sources.

**How it showed:** A note named `backfill_day=2.sql` hid each `_day=` folder beside it, and `_new_user=`
folders were never counted. Answers were exact and fresh.

**Cause:** Any name with `=` passed for a partition, and a prefix such as `_new_` alone marked a copy.

**Fix:** `tables/asides.py` compares a folder with the other folders at its depth. One that is named after
them is a copy, and one that could be either is refused.

**Test:** `test_every_partition_is_listed`, in
`tests/tables/test_ordinary_files.py`.
