# A doubtful row that hid its key kept narrow bounds

**Found by:** An independent test of the like fix for jobs of several stages.

**How it showed:** `SELECT avg(price) FROM e GROUP BY region ORDER BY sum(spend) DESC LIMIT 1` was ready at 624.4, within
0.1%. Another region came first in the end, with 324.5.

**Cause:** Bounds are those of a group. A row with no key cannot say that another group has taken its place.

**Fix:** Under a cut, such a row's bounds take in those of all its contenders, and are unlimited if any rival is not among
them. The cost: a top N by id that shows only names is ready later while its last place is close. That is not timed.

**Test:** `test_a_doubtful_row_that_hides_its_key_has_bounds_for_its_rivals_too`.
