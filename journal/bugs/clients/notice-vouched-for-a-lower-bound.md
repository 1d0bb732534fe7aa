# A notice vouched for a count that was ten times too low

**Found by** an independent test that worked for a week as an analytics engineer would.

**How it showed.** With the BI guide's settings, a distinct count of 3,866 showed as 351, and the notice said that the answer was within
its target.

**Cause.** The column had no target, and its value was only a lower bound. The bounds were hidden, and the notice spoke for all columns
and rows.

**Fix.** Where the bounds are hidden, a value with an open bound is null. The notice names the columns with no target, and counts the
rows that readiness does not cover.

**Test.** `test_a_value_with_an_open_bound_is_not_shown_bare` in `tests/postgres/test_estimates.py`.
