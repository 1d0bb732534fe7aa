# A listing read rows for `PIVOT ... IN name`

**Found by:** an independent test of the fixes to listings.

**How it showed:** The values of such a view were in `information_schema.columns`. A view with no `PIVOT`, but with
columns named `pivot_year` and `is_unlisted`, was listed with no columns.

**Cause:** Any name in place of a list makes the engine look for values. Listings and the audit log searched the text
for only one such name, and matched parts of words.

**Fix:** They go by the tokens, and take any `IN` of a `PIVOT` that has no list.

**Cost:** None.

**Test:** the last two of `tests/access/test_listings.py`.
