# dbt's `DELETE` by two keys took quadratic time

**Found by** an independent test of an analyst's week.

**How it showed.** With nulls in a key, 600,000 rows did not end in 30 s.

**Cause.** The negation needed the three-valued `IN` of a row, which compares each row that has a null with all the others.

**Fix.** Where a null counts as false, the `IN` of a row becomes an `EXISTS`.

**Test.** `test_the_in_of_a_row_is_a_join_that_need_not_tell_null_from_false` in `tests/writes/test_conditions.py`.
