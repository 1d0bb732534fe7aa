# A long total could not be stored as whole seconds

- **Found by** an independent test of writes over Postgres.
- **Showed as** `0A000` for `INSERT ... SELECT sum(ns) / 1e9` into a `bigint`, once the total passed 2^53.
- **Cause.** The column's cast made the quotient one that is cut, and any such quotient of a dividend past 2^53 was refused.
- **Fix.** Where a total in another unit is only rounded to the nearest whole number, it is refused just if it lies within its last bits of a tie.
- **Test.** `tests/writes/test_casts.py::test_a_long_total_is_made_whole_unless_it_is_near_a_tie`
