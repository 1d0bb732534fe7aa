# A partition was written as a spare copy

**Found by** an independent test of the clients.

**How it showed.** The output of a `COPY` with `PARTITION_BY (_tmp_k)` could not be added as a table: it had "no files".

**Cause.** A listing leaves out folders such as `_tmp_k=a`, which are other writers' work in progress.

**Fix.** The first letter of such a key is escaped, as a `.` is: `%5Ftmp_k=a`. Other keys keep their names.

**Cost.** DuckDB does not undo escapes in a key, so it calls that column `%5Ftmp_k`.

**Test.** `tests/unload/test_reading_back.py`.
