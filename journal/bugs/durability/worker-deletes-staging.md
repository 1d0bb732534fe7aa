# A worker deleted a table's files in `staging/`

**Found by:** An independent test of the operator's tools.

**How it showed:** Given a data disk as its folder, a worker removed `staging/` there, and the table's count
fell.

**Cause:** It emptied its scratch folders at each start, in any folder.

**Fix:** It marks its folder, and refuses an unmarked one whose scratch folders hold anything, unless it looks
as an earlier release left it. `staging/` and `spill/`, which may be absent, are checked at every start.
`--data` may not lie in any of them. A coordinator likewise refuses an unmarked folder with `spill-N` or
`etcd`.

**Test:** `test_a_worker_deletes_nothing_that_it_did_not_make` and `test_nor_does_a_coordinator`, in
`tests/cluster/test_folders.py`.
