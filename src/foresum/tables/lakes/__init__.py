"""Delta Lake and Iceberg tables, whose logs say which files count and how they are read.

A log takes the place of a folder's listing, and nothing else changes: the files of its newest
commit are Parquet chunks like any others. `finding` knows a log and keeps up with it, `delta` and
`iceberg` read one through the formats' own libraries, and `evolution` holds files to its schema.

`deletes` reads which rows of a file no longer count. A table that needs more than these is refused
whole, by the name of what it needs.
"""
