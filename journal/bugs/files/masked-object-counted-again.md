# An erased object counted again if it was masked, moved to a disk or added by 0.4.0

**Found by:** an independent test of the operator's tools.

**How it showed:** The old object was uploaded another way after a clean purge, and was in a fresh answer.

**Cause:** An object was known by its ETag, and by its footer or two ends. One that 0.4.0 added had only the ETag.

**Fix:** Objects and local files have one hash, of all their bytes. An upgrade reads the files that lack it in the
background, and a table's first job waits up to 2 s for that. A file that leaves before then is known as 0.4.0 knew it.

**Cost:** An add downloads each Parquet object whole. An upgrade reads each object and large file once.

**Test:** `tests/tables/test_s3.py` and `tests/purge/test_all_bytes.py`.
