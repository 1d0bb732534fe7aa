# The command rounded bounds inwards

**Found by:** A reading, after the same bug was found in the page.

**How it showed:** A lower bound of 1,234.6 was shown as 1,235.

**Cause:** Bounds were rounded to the nearest.

**Fix:** They are rounded outwards.

**Test:** `test_bounds_are_rounded_outwards` in `tests/client/test_wholeness.py`.
