# A long fraction failed beside a large number

**Found by:** An independent test of the fix for bare casts to `NUMERIC`.

**How it showed:** Over Postgres, `big > %s::numeric` with `Decimal(1) / 3` failed with a conversion error. 0.2.0 cut the
value to three places, and answered.

**Cause:** The cast keeps all 28 places, and DuckDB compares in one decimal of 38 digits.

**Tried, and undone:** A `DOUBLE` matched wrong rows of a wide decimal.

**Fix:** `shortening.py` asks the binder what the value is compared with. If that is an integer or a decimal, the value
keeps 12 places, or as many more as keep it between the same two values of that type. So the answer is exact.

**Cost:** One more compile for each compared value of over 18 places.

**Still open:** Arithmetic on such a value and a large number fails, as it does with no cast: the exact result has no type.
So does a comparison in an `IN` list, with `COLUMNS`, of a literal with a minus sign, or in a `CREATE`.
`test_a_long_fraction_multiplies_a_large_number` is the expected failure.

**Test:** `test_a_long_fraction_is_compared_with_a_large_number` and the next three, in `tests/postgres/test_values.py`.

**Later:** The product of two texts that are cast to `numeric` is now made of factors with 9 places, on each row where
that loses nothing. `tests/postgres/test_keys.py` shows it. A long fraction times a large number needs over 38 digits.
A `DOUBLE` would answer with 15 of them, so it stays an error, whose message says to cast to fewer places.
A product of three such texts still fails, as the query must bind before it is rewritten.
A fraction with no cast or with a minus sign is now shortened in a comparison too, as it is in an `IN` list.
