# The page rounded a bound inwards

**Found by:** An independent test of the page in Chromium.

**How it showed:** "12.35M or more", where the exact value was 12,345,600.

**Cause:** Bounds were rounded to the nearest.

**Fix:** Lower bounds are rounded down and upper ones up. "Or more" is said only if it is true of the figure that is
shown.

**Test:** `test_bounds_are_rounded_outwards` in `tests/web/test_answer.py`.
