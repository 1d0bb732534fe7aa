# Arrow's padding kept erased values in a purged table

**Found by** an independent test of the operator's tools, in plain use.

**It showed** as a deleted file's least and greatest values in the table's new version, on every coordinator and in
every new backup, after a purge that said that all was clean.

**Cause.** The summaries were sliced, and Arrow's writer pads a slice's buffers with the bytes that follow them. Answers
under a `LIMIT`, made tables and uploads of a slice were written in the same way. Narrowed lookups were not affected,
as they drop whole columns.

**Fix.** `table_to_bytes` copies each batch first. An upload can also hold lost values in a dictionary, behind a string
view or under a null, so a purge rewrites an upload's rows through Parquet.

**Cost.** One more copy of each table that is encoded: 17 µs on top of 27 for 100 rows of 10 columns.

**Tests.** The first three of `tests/purge/test_leftovers.py`.
