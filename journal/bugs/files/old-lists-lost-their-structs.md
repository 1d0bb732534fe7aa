# An old Parquet list of one-field structs was read as a list of that field

**Found by:** Reading files in the layouts of real writers, here Spark's legacy format.

**How it showed:** `count(deals[1])` gave 2 for 4, as an item whose one field was null counted as a null item.

**Cause:** A column's type came from DuckDB, which unwraps every repeated group of one field. The format's rules make that group the
item if it is named `array` or `NAME_tuple`, if its field is repeated, or if no `LIST` is above it. Of 38 schemas written by hand,
DuckDB misread 17. pyarrow misread none, and refused three that the format forbids or leaves open.

**Fix:** `parquet/lists.py` compares the two types, and `conversion` wraps the items again. A list loses at most one level, so it is
enough to count the structs of one field that lie directly beneath it. Any other difference in nesting refuses the file. The kernel
reads no nested column, and builds read through the same SQL.

**Rejected:** To read such files through a copy that pyarrow writes, as for `BYTE_STREAM_SPLIT`. Every scan would pay for the copy.

**Test:** `tests/tables/test_old_lists.py`, which writes random nestings itself.
