# A chance match was taken for a row of totals

**Found by:** An independent test of this round's fixes of readers.

**How it showed:** A log with a brand named like `Acme Total` was refused when a rare flag had the same sum
in its rows as in the others. Short reports with a true total beside an id or a rate were taken.

**Cause:** Any one matching column decided, unless half of the rows were labelled, and then all had to match.

**Fix:** A column decides alone if its totals stand for more rows than themselves, or if it matches exactly,
is no flag, and few rows are labelled. Columns that are blank or mostly 0 in those rows prove nothing.

**Test:** `test_a_log_with_a_brand_named_total_is_taken`, in
`tests/tables/test_ordinary_files.py`.
