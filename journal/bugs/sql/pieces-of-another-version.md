# A retried or moved join took the pieces of another version

**Found by:** An independent reading of the core, and then a real cluster.

**How it showed:** 539,400 rows for 480,000, after a cut-off coordinator had begun the same submit. A job that moved
to corrected files mixed two versions, and reuse repeated that.

**Cause:** An output's name listed some fields of its task, and lacked the chunks' ids, their deletes, the table's
version and the time zone.

**Fix:** `scheduler/fragments/naming.py` digests the whole program and split, and lists only what to leave out:
where a chunk or a shard is kept.

**Cost:** A job that moves to another version scans that table again, even its unchanged files.

**Test:** `tests/exchange/test_execution.py::test_an_output_is_named_by_all_that_settles_its_rows`.
