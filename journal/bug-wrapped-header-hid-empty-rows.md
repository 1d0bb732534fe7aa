# A wrapped header hid a spreadsheet's empty rows

**Found by:** An independent test of the refusal of empty rows, on real processes.

**How it showed:** A count was 10 for 8, with only a warning, where a header's cell had a line break.

**Cause:** The file's first line end was taken for that of its rows. A spreadsheet writes LF within a cell.

**Fix:** The end of the first record decides.

**Test:** `test_a_line_break_in_a_header_does_not_say_whose_empty_rows_they_are`, in
`tests/tables/test_named_doubts.py`.
