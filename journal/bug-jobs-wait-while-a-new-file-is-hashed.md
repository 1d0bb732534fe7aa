# Jobs wait while a large new file is hashed (open)

**Found by:** an independent test of the hashing of whole files.

**How it showed:** A 100 MB Parquet object arrived in a store that gave 1 MB/s. A job that was submitted 30 s later was
still "waiting for its table's files to be listed" after two minutes. No answer was wrong, and another table's went on.

**Cause:** A file counts only once it is hashed. A refresh that overlaps the table's own reads it again.

**Fix:** None was tried. A later hash would let a file be corrected first, and a purge could then not tell the two apart.
That is worse than the wait. Overlapping surveys could share one reading.

**Test:** an expected failure in `tests/tables/test_contents.py`.
