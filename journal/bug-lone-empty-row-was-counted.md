# A spreadsheet's lone empty row was counted

**Found by:** A review of the known issues.

**How it showed:** Excel saves an empty row as `,,,,`. It raised `count(*)`, with only a warning, unless several ended the file.

**Cause:** A row of nulls has the same bytes.

**Tried:** Refusing every such row where some column is otherwise always filled. That turned away one of the random
tables that the tests write as any program would, whose rows of nulls the manual promises to read.

**Fix:** It is refused, with the name of `all_rows`, if the file's lines also end in a carriage return, as those of Excel
and Google Sheets do.

**Cost:** A true row of nulls in such a file, as from Python's `csv` or from Windows, now needs `all_rows`.

**Left open:** With bare line feeds, as LibreOffice saves on Linux, the file is byte for byte what pandas writes for a row
of nulls. It is counted, with a warning.

**Test:** `test_a_spreadsheets_empty_rows_are_not_counted` and, expected to fail, `test_what_was_never_a_row_is_not_counted`,
in `tests/tables/test_named_doubts.py`.
