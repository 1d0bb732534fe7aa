# A lone CSV file of only text loses its first row

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** `DE,Germany` was taken for the header.

**Cause:** Only a second file could show that a line of text is no header.

**Fix:** Partly. A first line is refused if it has an address, or a code above codes and no name that stands
out by its case. The rest is open, and cannot be closed: `Ann,Paris` above `Bob,Rome` has the form of
`Name,City` above it, and refusing both would refuse most lookup files.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`. Still failing:
`test_a_lone_file_of_plain_words_keeps_its_first_row`.
