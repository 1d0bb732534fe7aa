# A view's `extract` was rounded as a float

**Found by** an independent test of an analyst's week.

**How it showed.** 2.5 minutes were billed as 2.

**Cause.** Its kind goes by its spelling, and DuckDB prints it as `date_part` once anything in the view is rewritten.

**Fix.** A translated view is printed with `extract`.

**Test.** `test_extract_is_a_numeric_in_a_view_that_is_rewritten` in `tests/writes/test_casts.py`.
