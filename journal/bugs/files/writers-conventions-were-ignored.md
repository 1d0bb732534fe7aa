# Files and values were read against their writers' conventions

**Found by:** Cases that were drawn from public reports and from the formats' manuals.

| What was wrong | Fix | Other options |
| --- | --- | --- |
| Databricks' uncommitted and overwritten files were counted. | The listing reads the commit markers. Any event for a marker or a job's file causes a whole listing, so that an overwrite is one change. | Refusing such folders was shorter, but it is how Databricks writes plain Parquet by default. |
| Firehose's error records were counted. | Its error folders are left out by name, as are like folders of three other writers. | To drop records by their keys would be a guess. So under a custom prefix they are known by their keys, and refused. |
| Flink's null partition was text, and made its column text. | That name is null. Words such as `None` are null only among numbers or times. | |
| A repeated map key had its first value. | A file's maps are checked once, when it is inspected. Only a file that may have repeats drops them at each read. | To check at every read took 2.4 s against 0.4 s, for a sum over 2 million maps of five keys. |
| An Iceberg partition on a struct's field gave null for a file that lacks the field. | The table is refused by name. | Filling the field in would need a nested rewrite at every read, for files that usual writers do not make. |

Flink's nulls and repeated keys are quirks of a shape. So a stored chunk is read as it was, and agrees with its rollups.
Inspecting all stored files again would hold up every table at an upgrade, for the sake of a few.

**Test:** `tests/tables/test_writers.py`, and `test_iceberg_refuses_a_file_that_lacks_a_nested_partition_field` in
`tests/tables/test_lakes.py`.
