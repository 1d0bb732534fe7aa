# Only the first sort term could hold up a top N

**Found by:** An independent test of early answers.

**How it showed:** `ORDER BY x IS NULL, x LIMIT 1` was ready with 241,317,625, where the lowest was 1,998. A top 10 by a mean,
of four groups, lacked its first row.

**Cause:** Readiness read only the first term, and took a tie there for settled. It did not look at a `LIMIT` that was not full,
or at a group that could come before an `OFFSET` with no `LIMIT`.

**Fix:** `_upsets` compares the groups term by term, and goes on with those that may tie. It runs for every cut. Under a cut, a
small group that may pass a `HAVING` must now be known as well as a large one.

**Cost:** A `LIMIT` with room to spare now waits for unseen groups too, if they could come first by an aggregate or push a headline
row out by their keys. So `ORDER BY name LIMIT 1000` is ready early only if the summaries list the names.

**Test:** `tests/estimate/test_rows.py`, "dearest site" and "least spend".
