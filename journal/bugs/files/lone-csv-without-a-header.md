# A lone CSV file of only text loses its first row

**Found by:** A reading of the code against the promises, then shown on real processes.

**How it showed:** `DE,Germany` was taken for the header.

**Cause:** Only a second file could show that a line of text is no header.

**Fix:** Partly. A first line is refused if it has an address, or a code above codes and no name that stands
out by its case, or if each of its fields is also a value of that column, anywhere in the file. One such field is not
enough beyond the first 50 lines, as a list of words may hold its own heading.

**Why the rest cannot be closed:** The same bytes can be either. `Orange,Brown` above `Ann,Bob` is a row of a list of
names, and also the header of a list of two teams. Any rule gives both one reading, so it is wrong for one of them, or
refuses both. Refusing every all-text file that lacks a known heading was weighed. No vocabulary covers other
languages and trades, so it would refuse ordinary lookup files, which the manual says need no option.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`. Still failing:
`test_a_lone_file_of_plain_words_keeps_its_first_row`.
