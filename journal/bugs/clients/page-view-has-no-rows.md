# The page listed a view with "0 rows"

**Found by:** An independent test of the page in Chromium.

**How it showed:** As the title says.

**Cause:** A view's count of rows is not known, and is given as 0.

**Fix:** It is left out.

**Test:** `test_a_view_is_listed_with_no_count_of_rows` in `tests/web/test_live.py`.
