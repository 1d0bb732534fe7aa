# A comma after every row was refused for ordinary values

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** Rows such as `"Austin, TX",1,` or `2024-03-01,250,` were refused, whatever was stated.

**Cause:** Stray commas were sought in the fields joined again, so quoted commas and true separators matched.

**Fix:** Only two whole, unquoted fields in the same place in every row raise the doubt, and a stated
`separator` settles it.

**Test:** `test_an_ordinary_csv_file_needs_no_option`, in
`tests/tables/test_ordinary_files.py`.
