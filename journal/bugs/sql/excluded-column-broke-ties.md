# A column that a star excludes was taken for read

**Found by:** The nested differential test, at seed 750077, once it left unread calls out of ties.

**How it showed:** Under `SELECT * EXCLUDE (a)`, the pick `a` still settled another pick's tie. A sorted subquery of a lookup failed on
a cast in the excluded column.

**Cause:** `sql/unread.py` did not look at `EXCLUDE`.

**Fix:** A name that every star excludes is unread, unless a subquery may have two columns of that name. A subquery that has a star
itself may, so there the column still counts as read.

**Test:** The cases of `tests/sql/nested.sql` that say "excludes".
