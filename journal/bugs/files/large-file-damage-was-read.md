# Damage in the middle of a large Parquet file changed an answer

**Found by:** A review of the manual's limits. It is what changes-that-leave-the-stamp.md left.

**How it showed:** A flipped bit in a page with no checksum changed a sum, with no error, for good.

**Cause:** A file of over 8 MiB is fingerprinted by its ends, and damage leaves its change time alone.

**Fix:** When such a file is read whole to be hashed, each column gets a checksum of 32 bits. A scan or a build verifies
the columns that it reads, and the process then trusts them for ten minutes, as it does a small file. So the job reads
another copy, or fails by the file's name.

**Rejected:** A checksum for each row group too. That would spare a narrow range from reading its whole columns, but
makes every version and task as large as the footers.

**Cost:** Each executor reads the wanted columns once more, once in ten minutes. For one column of 848 MB of files that took
0.10 s of CPU, beside 0.55 s for DuckDB to sum it (medians of 5, on a busy machine). Hashing a file reads it twice.
`Chunk` has a new field, of 8 characters a column.

**Left open:** The ten minutes, a heavy add's files until they have been hashed, and probes, which give only estimates.
Nothing can know of damage from before a file was first read.

**Test:** the last two in `tests/tables/test_trust.py`.
