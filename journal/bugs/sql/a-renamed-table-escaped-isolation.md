# A renamed table escaped its transaction's isolation

- **Found by** an independent test of writes over Postgres.
- **Showed as** a `SERIALIZABLE` transaction that renamed a table and then read rows that another had committed since its first query, with no `40001`.
- **Cause.** Versions were checked by name, and nothing was stored under the new one.
- **Fix.** A table that the transaction has renamed is also checked by each of its former names.
- **Test.** `tests/writes/test_isolation.py::test_a_table_is_checked_through_its_renames`
