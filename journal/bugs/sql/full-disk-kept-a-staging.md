# A full disk kept an empty staging folder

**Found by** an independent test of clients.

**How it showed.** A disk ran out of inodes as a `COPY` began, and its `.foresum-…` folder stayed.

**Cause.** The coordinator forgets a staging that failed to open, but the worker had already made the folder.

**Fix.** An opening that fails removes the folders that it made.

**Test.** `test_a_disk_that_fills_as_the_staging_is_made_keeps_no_folder` in `tests/unload/test_stores.py`.
