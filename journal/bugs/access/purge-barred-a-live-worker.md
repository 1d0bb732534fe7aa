# A purge barred a live worker's good files

**Found by** an independent test of recent fixes to storage.

**How it showed.** A table was replaced by a narrower source, purged, and widened again. A worker that had never been down
had its files left out, and the table was stale. Likewise, one folder that was swapped for an empty one cost a worker its
files in all the others, after a purge, a drop and an add.

**Cause.** The fix for [a disk that was not mounted](returning-worker-undid-a-purge.md) took any holder that listed
nothing after a replace to be forgotten, and had only bars on whole workers.

**Fix.** A replace asks the old table's holders about its folders, as a refresh does. A lost disk bars only the folders
that it emptied, and the tree under its mount point while no file is listed there. What a drop noted lapses where a later
table has files on that worker.

**Cost.** One more call to each holder in a replace.

**Tests.** `test_a_narrower_source_bars_no_live_worker` and the next two, in `tests/purge/test_returning.py`.
