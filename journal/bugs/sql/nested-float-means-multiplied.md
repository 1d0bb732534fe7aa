# Means of floats that used each other took seconds over a hundred rows

**Found by:** An independent test of SQL.

**How it showed:** A skewness, written with one CTE for the mean and one for the deviation, took 6.7 s. Deeper ones ran out of
memory.

**Cause:** An exact sum copies its argument for each of its parts, so the copies of nested sums multiplied.

**Fix:** A sum that holds another is taken from a list of its values. That holds 8 bytes for each row of a lookup, or each group.

**Test:** `test_the_copies_of_nested_means_do_not_multiply`, in `tests/sql/test_copies.py`.
