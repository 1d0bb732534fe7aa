# Lists of codes were refused as having no header

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** A file that began `CCY,Name` above `EUR,Euro` needed `header`.

**Cause:** Its first line is written as its rows are.

**Fix:** A usual heading, such as `Name` or `Country`, marks a header.

**Test:** `test_an_ordinary_csv_file_needs_no_option`, in
`tests/tables/test_ordinary_files.py`.
