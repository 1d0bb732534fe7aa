# A key or an extreme of equal intervals had either spelling

**Found by:** The differential test.

**How it showed:** A group of `1 day` and `24 hours` showed whichever a merge met first. It matters, since a month equals 30 days
and yet moves a date by other amounts. An extreme of over 292 years in hours also failed its job, even if it was shown as text.

**Cause:** A merge keeps the first of equal values, and its state passes through Arrow, which counts nanoseconds.

**Fix:** A stage keeps the least text of each such key as a further aggregate, and reads the key from that. Fragments already
picked that one. The output still names the key, so early answers are ready as before. An extreme is taken of pairs of a normal form
and a text, which Arrow holds. To show the normal form was rejected, as every `45 days` would become `1 month 15 days`.

**Cost:** Each such interval is written as text. The time between two moments has one spelling, and is spared that.

**Test:** `test_a_key_or_an_extreme_of_equal_intervals_...` and the three that follow it, in `tests/sql/test_routes.py`.

**Still open:** A quantile, a mode, a distinct list, `INTERSECT` and `EXCEPT` of equal intervals, and those inside a list or a struct.
Their state holds each distinct value once. To keep both spellings apart would change the counts that a mode goes by.
