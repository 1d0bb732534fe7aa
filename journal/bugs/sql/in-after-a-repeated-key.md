# NOT IN missed its matches after a join on a repeated key

**Found by:** An independent test that tried other engines' known faults.

**How it showed:** 477,897 for 303,653, after `ON c.first_touch = i.id AND c.last_touch = i.id`.

**Cause:** Rows that lay by `hash(id, id)` were taken to lie by `hash(id)`.

**Fix:** They are hashed again. The cutter also checks that all of a fragment's hashed inputs have keys of the same
number and types.

**Cost:** One more exchange for such a query.

**Test:** `tests/sql/test_routes.py`, and `--writer forms` of `tests.differential.joined`.
