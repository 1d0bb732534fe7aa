# A refused COPY left folders that blocked another

**Found by** an independent test of access.

**How it showed.** After a misspelt column, a `COPY` to a folder above was refused as not empty.

**Cause.** The staging's parents were made and never removed.

**Fix.** The staging notes how many were made for it, and its clean-up removes those that are empty.

**Cost.** None.

**Tests.** `test_a_refused_query_leaves_no_folder` in `tests/unload/test_copy.py`.
