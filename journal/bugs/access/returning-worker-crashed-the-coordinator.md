# A worker's return after a purge ended the coordinators

**Found by** an independent test of the fix of swapped folders.

**How it showed.** A dropped table was purged while a worker was down, and its name became a view or an upload. When the worker
returned, each coordinator that took up the purge exited. No release had this.

**Cause.** Such a purge has no successor, and a view has no lineage. The two empty texts were equal, so the view was taken for
the purged table.

**Fix.** Only a table of files can be the successor. The change that led there has since been
[undone](wider-bars-left-out-good-files.md) too.

**Test.** `test_the_name_is_no_table_of_files_when_the_worker_returns` in `tests/purge/test_swapping.py`.
