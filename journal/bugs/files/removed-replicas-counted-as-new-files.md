# Removed replicas counted as new files

Found by an independent test of the operator's tools.

**How it showed.** With a worker's folder inside its data folder, deleted and rewritten rows counted again.

**Cause.** Listings found `file-copies/removed`.

**Fix.** They skip what a worker keeps in its own folder.

**Test.** `tests/repair/test_workers_folders.py`.
