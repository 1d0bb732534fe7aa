# A `DELETE` failed on a row that its guard excluded

**Found by** an independent test of writes.

**How it showed.** `kind = 'num' AND v::int > 5` raised a conversion error, though its `SELECT` worked.

**Cause.** Beneath `IS NOT TRUE` the terms were no longer those of a `WHERE`, so nothing guarded them.

**Fix.** Plain terms are tried first, and each term with a subquery gets an arm of a union, behind the terms before it.

**Test.** `test_guards_and_stars_hold_as_in_a_select` in `tests/writes/test_conditions.py`.
