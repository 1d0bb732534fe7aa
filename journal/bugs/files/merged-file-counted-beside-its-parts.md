# A merged file counted beside its parts

Found by a trial of the known issues on real processes.

**How it showed.** Every row counted twice until the compactor deleted the parts.

**Cause.** Files were compared only by their bytes.

**Fix.** A file whose digest of rows is the sum of others' is left out until they have all gone. See
`design/files/digests-of-rows.md`, also for what is still open.

**Test.** `tests/tables/test_merged_files.py`.
