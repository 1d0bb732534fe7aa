# A stored total was one cent off

- **Found by** an independent test of writes over Postgres.
- **Showed as** `INSERT INTO daily SELECT sum(micros) / 1e6` storing 1234567890.13 in a `numeric(20, 2)` for 1234567890.124996. `CREATE TABLE AS` with that cast did the same.
- **Cause.** A `numeric` that is held in a float was printed with 15 digits, and that text was rounded to the column's places. The first rounding carried it up to a tie. An `INSERT` reached this once it was given its columns' casts.
- **Fix.** 15 digits are used only where eight of them are spare. A larger value is nudged as in a `SELECT`, and cast by its shortest text, which keeps a true tie that the nudge is too small to move. A `float8` keeps 15 digits, as in Postgres.
- **Test.** `tests/writes/test_casts.py::test_a_total_is_rounded_once`
