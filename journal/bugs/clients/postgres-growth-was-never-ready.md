# Over Postgres, a growth rate was never ready early

**Found by** an independent test of the check for a division by zero, which compared the early answers of ordinary rates before and after it.

**How it showed.** `sum(x) / lag(sum(x)) OVER (ORDER BY day)` waited for the exact answer, whatever its error target. So did a
total that is divided by a column that a `LEFT JOIN` leaves null.

**Cause.** The check is a `CASE` around the divisor, and its condition reads the dividend, which is not settled. So the first row's
divisor was not known to be null for good, and that row had no bounds.

**Fix.** A `CASE` whose results are all null for good is too, whatever its conditions.

**Test.** `tests/estimate/test_bounds.py::test_a_growth_rate_with_postgress_check_of_its_divisor_is_ready_as_soon`.
