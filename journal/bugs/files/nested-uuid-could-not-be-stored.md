# A table with a nested UUID failed after its whole write

Found by an independent trial of bugs that other engines' users reported.

**How it showed.** `ArrowNotImplementedError('extension')`, for any Iceberg table with one.

**Cause.** pyarrow's `empty_table` cannot build a nested extension type.

**Fix.** The empty table is made of `nulls`, which gives other schemas the digest that they had.

**Test.** `tests/writes/test_iceberg_files.py`.
