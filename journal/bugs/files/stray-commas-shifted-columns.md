# An unquoted comma in a date, an address or a price shifted the columns

**Found by:** An independent test of the clients and readers.

**How it showed:** Under `day,v,note`, rows such as `Jan 5, 2026,5,` gave `v` as 2026. So did `Main St, 12` and `$1,200`.

**Cause:** The fix for [a comma after every row](trailing-separators-refused.md) knew only bare numbers, and a
letter after `, `.

**Fix:** Anything after a comma and one space raises the doubt, as do a currency, brackets or a unit around a number.

**Test:** `test_csv_that_is_in_doubt_is_refused`, in `tests/tables/test_odd_text.py`.
