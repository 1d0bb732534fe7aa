# An erased file came back in another order

Found by a trial of the known issues on real processes.

**How it showed.** A sorted export of an erased CSV file counted.

**Cause.** A purge kept only digests of bytes.

**Fix.** It keeps a digest of the rows too. See `design/files/digests-of-rows.md`.

**Test.** `tests/tables/test_merged_files.py`.
