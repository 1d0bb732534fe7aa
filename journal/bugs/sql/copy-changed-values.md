# What COPY wrote read back as other values

**Found by** independent tests of outputs and of the design.

**How it showed.** A sum in a struct was rounded. Partitions of 2.50 and 10.00 came back as text, and the texts `07` and
`NULL` as a number and a null. Trying every type then showed that intervals lost their microseconds, and a `TIMETZ` its
zone.

**Cause.** Only a top-level `HUGEINT` was cast. A folder's name has no type.

**Fix.** One walk over nested types serves Arrow, the exchange and `COPY`. Types and intervals that Parquet would change
are refused, and so are partitions that a reader would take for another type. `NULL` is escaped. Storing the partition's
columns in the files too was tried: DuckDB still prefers the folder, and Arrow then refuses the whole output.

**Cost.** Such statements now need a cast.

**Tests.** The two on reading back in `tests/unload/test_copy.py`, and `tests/unload/test_nesting.py`.
