# An uploaded array of categories was read as numbers

**Found by** a new test of purges.

**It showed** as `[1]` for `['a']`, in an uploaded Polars `Array` of an `Enum`.

**Cause.** DuckDB reads a dictionary anywhere inside an Arrow list of fixed size as its indices.

**Fix.** The coordinator decodes such dictionaries as it takes an upload. One that was stored before is decoded for its
first job, which an independent test of upgrades found missing.

**Test.** `test_an_upload_keeps_no_unused_value_of_an_enum[array]`, and `tests/tables/test_old_rows.py`.
