# Every purge waited for a coordinator that had once been started under a wrong name

**Found by:** An independent check of the fix for coordinators that start during a purge.

**How it showed:** A replacement for `c3` was started as `c4`, and stopped while it joined. Later purges listed `c4` as absent for good.

**Cause:** A purge listed whoever had a barrier in the ledger, and only its own coordinator removes one.

**Fix:** It lists only those that are in the configuration.

**Test:** `tests/purge/test_starting.py::test_one_that_was_started_under_a_mistyped_name_is_not_waited_for`.
