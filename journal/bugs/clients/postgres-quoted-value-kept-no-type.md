# Other quoted values made a union text, and `nullif` rounded one

**Found by** the seeded comparison with a real PostgreSQL, once it had unions of unlike arms and typed parameters.

**How it showed.** `SELECT d ... UNION ALL SELECT '03/01/24'` gave text, as did an interval, a boolean, bytes or `'1e3'`.
`nullif('1.254', x::numeric(38))` gave 1. A quoted default of `lag` took the places of a constant. A `real` parameter that was cast to `numeric` had 17 digits.

**Cause.** Only plain numbers and well-formed times took the other arm's type. The rest were judged by their text alone.

**Fix.** Each takes its type, and a time that is refused elsewhere is refused there. A float parameter keeps the digits that a column would.

**Test.** Lines of `tests/postgres/meanings.sql`, and `test_a_float_parameter_has_the_digits_of_postgress_numeric`.
