# CSV ids such as `1234e567` became infinity

**Found by:** An independent test of clients and connectors.

**How it showed:** `1234e567` and `9876e543` were one `DOUBLE`, `inf`, with no warning. `1e-400` was 0.

**Cause:** The check for lost digits passed any number with an exponent.

**Fix:** A number that a `DOUBLE` makes infinite or zero counts as lost. With only digits and an `e` it may be a
short hash, and its column is text, with a note. A refusal there would lose the tables in which other files show the
column to be text. Any other is refused until a type is stated. Inspection pays one more comparison for each value.

**Test:** `test_a_code_that_is_no_double_is_text` and `test_a_number_beyond_a_double_is_not_rounded_unasked`, in
`tests/tables/test_misreading.py`.
