# `PARTITION_BY` refused what the last release wrote

**Found by** a review of the fixes to outputs, and an independent test of clients.

**How it showed.** Booleans, decimals, times with zones and texts such as `10` were refused. DuckDB read a timestamp's
folder as text, and the key `é` still escaped. An output with the key `.g` could not be added as a table.

**Cause.** A folder's name has no type, so whatever a reader would guess wrongly was refused.

**Fix.** Each footer notes its partitions' types, and Foresum reads them. Foresum names the folders itself, so that
DuckDB's guess keeps the value. DuckDB still needs `hive_types` for the types that it cannot guess.

**Tried and dropped.** With the column stored in the files too, DuckDB 2.0.1 still takes the folder's text for a decimal,
a boolean or a time with a zone, and Arrow can no longer read the output. An escape, as in `month=%310`, makes DuckDB keep
digits as text, but not Arrow or Polars, and renames the commonest folders.

**Cost.** One statement for each partition. A timestamp's folder has a plain space and colons.

**Test.** `test_a_partition_keeps_its_type` in `tests/unload/test_copy.py`.
