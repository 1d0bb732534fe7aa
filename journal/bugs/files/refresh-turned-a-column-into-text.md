# One new file turned a column into text

**Found by:** Cases of plain use. One `-` in a new CSV file changed `max(x)` from 100 to `'9'`. `month=01` after `month=12`
made `month >= 11` fail.

**Cause:** Each version's types were found from its files alone, and text holds every value.

**Fix:** The last version's types are an input. A refresh leaves out, and names, a file that would make a column or a nested
field text. A folder's value is judged file by file, since files in good and bad folders have the same shape. A column
whose last value is deleted keeps its type, as a deletion cannot be left out.

Padded folder values are numbers if the column already is. At an add they are numbers if some value is not padded and none
is padded to over three digits, so that months and hours are numbers and zip codes are not. Reading every padded value as a
number was rejected, as it would drop the zeros of `zip=02134`. A text column of padded values stays text, so stored tables
keep their meaning.

**Test:** `test_a_refresh_never_turns_a_column_into_text` and `test_a_folders_column_keeps_its_type`, in
`tests/tables/test_writers.py`.
