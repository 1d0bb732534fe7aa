# An Iceberg table was read at an old commit if newer ones were gzipped

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** `v2.metadata.json.gz` was passed over, though the hint named it.

**Cause:** Only one spelling was known, and a hint above the highest known name was ignored.

**Fix:** Any codec's name counts, gzip is read, and such a hint is refused.

**Test:** `test_no_newer_metadata_file_is_passed_over_for_its_name`, in `tests/tables/test_logs.py`.
