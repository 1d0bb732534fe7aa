# Replacing a table left a repaired file with one copy

**Found by:** A review of the repair of files, on real processes.

**How it showed:** A file had come to two workers. One disk was lost, and a replica took its place. After
`add_table(replace=True)` with no `copies`, the file wanted one copy, so the replica was spare and was not repaired.

**Cause:** The new table counted only the originals that it found.

**Fix:** Each file wants as many copies as it did in the table that is replaced. A drop and an add still begin afresh.

**Test:** `test_a_repaired_file_keeps_its_two_copies_when_its_table_is_replaced`, in `tests/repair/test_upkeep.py`.
