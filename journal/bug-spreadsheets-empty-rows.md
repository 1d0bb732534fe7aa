# A spreadsheet's empty rows were counted

**Found by:** An independent test of the readers. A count included each `,,,,`.

**Cause:** A row of nulls is written in the same way.

**Fix:** The file is refused if its lines end as a spreadsheet's do, and some column is filled in every other row. The
message names both ways out: delete the rows, or state a type.

**Cost:** A true row of nulls from Python's `csv` module, which also writes CRLF, may now need `types`.

**Left:** With plain line ends the rows still count, with a warning, since pandas and DuckDB write rows of nulls so.

**Test:** `test_a_spreadsheets_empty_rows_are_refused_until_a_type_is_stated`, in `tests/tables/test_named_doubts.py`.
