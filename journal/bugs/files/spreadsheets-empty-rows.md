# A spreadsheet's empty rows were counted

**Found by:** An independent test of the readers. A count included each `,,,,`.

**Cause:** A row of nulls is written in the same way.

**Tried, and undone:** Refusing a file whose lines end in CRLF, if some column is filled in every other row. Python's
`csv` module writes rows of nulls with those very bytes, so `test_what_pythons_writer_saves_is_read_back` failed. The
rule also missed LF files, and those with a line break in the header.

**Fix, in part:** A file is refused if it ends in two or more such rows, has none above, and has some column filled in
each of its two or more other rows. That is how a sheet with cleared or formatted rows below its data is saved, with any
line ends. `all_rows` states that they are rows of nulls.

**Left open:** One such row, or some among the others, which writers of nulls save too often for a refusal. Those count,
and a warning names the file and the remedy.

**Test:** `test_empty_rows_below_a_spreadsheets_last_are_refused_unless_stated`. `test_a_spreadsheets_empty_rows_are_not_counted`, in `tests/tables/test_named_doubts.py`, still fails.
