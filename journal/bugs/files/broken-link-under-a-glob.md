# A broken link to a folder was skipped

**Found by:** An independent test of changing files, lakes and S3.

**How it showed:** Under a glob, or as a worker's whole source, the rows behind it left the table with no
warning.

**Cause:** A broken link was an error only where it was wanted as a file.

**Fix:** It is an error wherever it might have led to a wanted file, and above the source too.

**Test:** `test_a_broken_link_to_a_folder_is_never_skipped`, in `tests/tables/test_unseen.py`.
