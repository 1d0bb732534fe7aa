# The greatest float in a query of fragments was NaN

In a query that ran as fragments, `max(x)` of a whole table's floats gave NaN, though the table had none. Parquet is read with
`can_have_nan`, which makes NaN each row group's upper bound, and DuckDB answers an ungrouped `max` of a bare column from those bounds.
The older scan already guarded against that, and fragments did not.

The differential test over the real scheduler found it once in 1,050 queries, as two runs differed: one had read shards, and the other files.
The reference runner reads Arrow tables, so it cannot meet a footer.

An extreme's zero already lost its sign by adding 0 to the result. That is now added to the argument, which is then no bare column.
To hide the column's statistics in the scan would also have stopped row groups from being skipped.
