# A spreadsheet's empty rows were counted

**Found by:** An independent test of the readers. A count included each `,,,,`.

**Cause:** A row of nulls is written in the same way.

**Tried, and undone:** Refusing a file whose lines end in CRLF, if some column is filled in every other row. Python's
`csv` module writes rows of nulls with those very bytes, so `test_what_pythons_writer_saves_is_read_back` failed. The
rule also missed LF files, and those with a line break in the header.

**Left open:** The bytes cannot tell the two apart. The rows count, and a warning names the file and the remedy.

**Test:** `test_a_spreadsheets_empty_rows_are_not_counted`, in `tests/tables/test_named_doubts.py`, still fails.
