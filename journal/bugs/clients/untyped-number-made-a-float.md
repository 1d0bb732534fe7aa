# A number of no stated type made a float of a `numeric`

**Found by** an independent test of the clients.

**How it showed.** With node-postgres, `balance - $1 < 0.10` deleted a row whose value was 0.10.

**Cause.** DuckDB binds a decimal and a text as two floats. Only fractions got another reading, and only where text did not bind.

**Fix.** `arithmetic.type_numbers` writes such an operand as a number, or as a `real` beside one, before any type is asked.

**Test.** `test_each_takes_the_type_of_its_other_operand` in `tests/writes/test_untyped.py`.
