# A spreadsheet's lone empty row is counted (open)

**Found by:** A review of the known issues.

**How it showed:** Excel saves an empty row as `,,,,`. It raised `count(*)`, with only a warning, unless several ended the file.

**Cause:** A row of nulls has the same bytes.

**Tried:** Refusing every such row where some column is otherwise always filled. That turned away one of the random
tables that the tests write as any program would, whose rows of nulls the manual promises to read.

**Tried, and undone:** Refusing it only if the lines also end in a carriage return, as those of Excel do. But so do those
of Python's own writer, and five of the files of `test_what_pythons_writer_saves_is_read_back` were refused.

Each such file is byte for byte what an ordinary program writes for a row of nulls. So it is counted, with a warning.

**Test:** `test_a_spreadsheets_empty_rows_are_not_counted` and `test_what_was_never_a_row_is_not_counted`, in
`tests/tables/test_named_doubts.py`, are expected to fail.
