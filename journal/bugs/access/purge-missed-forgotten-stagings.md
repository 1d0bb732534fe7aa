# A purge missed the folder of a COPY that began after the backup

**Found by:** reading, while the restore of stagings was mended.

**How it showed:** No restored cluster has a record of such a folder, so its rows outlived a clean purge. Earlier
releases' audit records also kept made tables' column names.

**Cause:** A purge looked only at what the ledger names, and took sealed audit records for clean.

**Fix:** In a restored cluster, a purge has a worker search `outputs`, and is not clean until the folders that it names
in `stray_folders` are gone. It also masks those earlier records.

**Cost:** Each such purge lists all of `outputs`. A purge reads the audit log's segments that none has read before.

**Test:** `tests/purge/test_after_restores.py` and `test_marked.py`.
