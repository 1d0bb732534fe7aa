# Two workers with one name halved a table

**Found by:** An independent test of the operator's tools.

**How it showed:** Workers on `/disk1/foresum` and `/disk2/foresum` got one default name. Counts over their
files were exact, fresh and half the truth.

**Cause:** A coordinator took each one's greeting for the other's return.

**Fix:** A worker's folder has an id and a lock, and the ledger binds each name to an id. Another folder gets
the name only if its holder does not answer, it has never asked while the holder did, and it is at the same
path or was given the name outright. Otherwise the worker exits and says why. Default names are unchanged,
since tables store them.

**Cost:** A worker on an emptied folder joins 2 s later. A name's first use takes a commit, so it needs a
quorum.

**Test:** `tests/cluster/test_folders.py`.
