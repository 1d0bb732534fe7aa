# The files of a written table had no field ids, and its manifests no statistics

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** Daft refused every such table, and pyiceberg could skip no file.

**Cause.** The fields were numbered only after the files were written.

**Fix.** Each task numbers them as pyiceberg numbers a new table's, which is also how 0.6.0's tables have them. A snapshot is
refused if a file's ids are not the table's. The name mapping stays for old files. Manifests get counts and ranges from the
footers, but none for floats, whose NaNs would have to be counted.

**Test.** `tests/writes/test_iceberg_files.py`.
