# A SEMI JOIN took a month for thirty days

**Found by:** An independent test that tried other engines' known faults.

**How it showed:** 600,000 for 800,000, on `start + term`.

**Cause:** A task kept one of the rows that were equal, although they gave different keys. An outer join that keeps
a small side had the same mistake.

**Fix:** The first is not done if a key is computed from such values. The second tells them apart.

**Cost:** More rows move in such a join.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
