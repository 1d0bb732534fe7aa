# A key that pandas kept only in the footer is null (open)

**Found by:** An independent test of the clients and readers.

**How it showed:** A sum by `store` gave 10 for 20, with no warning.

**Cause:** pandas stores no column for an evenly spaced index, but notes its range in the footer. Neither Foresum nor
DuckDB reads that note, so beside files that store the column it is null.

**Fix:** There was no time to try one. A shape could name such an index, and the table refuse it if others have that column.

**Test:** an expected failure in `tests/tables/test_pandas_index.py`.
