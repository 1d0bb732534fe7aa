# Postgres clients could not select a struct or a map

- **Found by** an independent test of writes over Postgres.
- **Showed as** `XX000` "invalid literal for int()" for `SELECT *` of a table with a map, a struct of two fields or an array of decimals.
- **Cause.** The check for lost digits asks for the scale of each column that is shown, and `decimal_scale` took whatever followed a comma in the type for a number.
- **Fix.** It gives 0 for a type that has no scale.
- **Test.** `tests/writes/test_casts.py::test_a_type_with_a_comma_is_shown_and_copied`
