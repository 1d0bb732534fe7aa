# Options that were dropped in silence shared too much

**Found by:** An independent test of access rules.

**How it showed:** `foresum tables grant visits bob --without email --without phone` granted `email`, and
`revoke --group a --group b` left `a`. `PUT /v1/tables/NAME?private=true` made a shared table, and `?columns=a` on a grant
gave every column.

**Cause:** The command kept only the last use of an option. Those routes did not look at the query string.

**Fix:** `--without`, `--columns` and `--group` add up. A table's routes that take their options in the body refuse a query string.

**Test:** `tests/access/test_slips.py`.
