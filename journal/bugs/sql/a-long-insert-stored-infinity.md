# A long INSERT stored infinity

- **Found by** an independent test of writes over Postgres.
- **Showed as** `1e39` accepted for a `real` among many rows of `VALUES`. Postgres and a short `INSERT` refuse it.
- **Cause.** Many rows go as texts, and DuckDB casts a text that is out of range to infinity.
- **Fix.** Such a number is not sent as a text, so it gets the cast that a short `INSERT` has.
- **Test.** `tests/writes/test_loading.py::test_a_number_too_large_for_a_real_is_not_stored_as_infinity`
