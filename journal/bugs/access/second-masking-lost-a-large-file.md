# A second erasure from a large file threw out the corrected file

**Found by:** an independent test of the operator's tools.

**How it showed:** A file of over 8 MiB was masked in its middle and purged, twice. The second correction was left out
as erased. Once it was accepted, the first counted again.

**Cause:** Only a corrected file was hashed whole, and any other with its fingerprint was taken for the erased one.

**Fix:** Every byte of a file is hashed as a cluster inspects it, and only that hash is recorded when it leaves. The
list of twins is gone. A later hash cannot serve: the file may be corrected first.

**Cost:** An add or refresh reads each new large Parquet file whole, where it read the footer.
A purge of a dropped table reads the files at its old source.

**Test:** `tests/purge/test_all_bytes.py`, and the dropped table of `tests/purge/test_unseen.py`.
