# A key that pandas kept only in the footer was null

**Found by:** An independent test of the clients and readers.

**How it showed:** A sum by `store` gave 10 for 20, with no warning.

**Cause:** pandas stores no column for an evenly spaced index, but notes its range in the footer. Neither Foresum nor
DuckDB read that note, so beside files that store the column it was null.

**Fix:** A named range is a `BIGINT` column, computed from each row's number. The shape has only its name, or slices of
one frame would each have their own shape. As in Arrow, a note whose length is not the file's is ignored.

An upgrade inspects two files of each old Parquet shape. If either has such an index, all of that shape are inspected
again. A shape that has one only in other files is missed until the table is added again: to find those would take every
footer of every old table, while its jobs wait.

**Cost:** `SELECT *` gains that column, at the end. Scans that read it use DuckDB. `Shape` has a new field.

**Test:** `tests/tables/test_pandas_index.py`.
