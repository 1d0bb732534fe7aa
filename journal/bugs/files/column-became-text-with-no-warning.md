# A column became text with no warning

**Found by:** A run of the readers over files as spreadsheets save them, each beside its original.

**How it showed:** One CSV file had `2024-01-15`, and another the serial number `45306`. The column was text, as the
manual says, but neither the table's warnings nor a query that failed for it said why.

**Cause:** The warning quotes a value from a file that has the column as text, and here none has.

**Fix:** It then names the types, and a file of each.

**Test:** `test_days_in_one_file_and_serial_numbers_in_another_are_text_with_a_warning`, in
`tests/tables/test_ordinary_files.py`.
