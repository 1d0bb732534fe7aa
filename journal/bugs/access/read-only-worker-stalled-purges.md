# One read-only worker stalled every purge

**Found by:** An independent test of the operator's tools, on a real file system that was made read-only.

**How it showed:** The worker held an old pack. No purge of any table returned, and sound workers kept an erased file in
`file-copies/removed`.

**Cause:** A coordinator takes all workers through each step of cleaning together, and waited for ever for one of them.

**Fix:** A worker that is waited for is asked whether it can change its folder. If not, the others go on. The purge lists
it as `absent`, says why in `waiting`, and is not clean until the worker has been mended and has cleaned up.

**Test:** `test_a_worker_that_cannot_delete_is_named_and_holds_up_no_other`, in `tests/repair/test_purged_copies.py`.
