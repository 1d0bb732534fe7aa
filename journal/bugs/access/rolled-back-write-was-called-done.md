# A write that was rolled back was called done

- **Found by:** an independent test of the changes to tables' identity.
- **Showed as:** the page said "Done. 3 rows deleted." of a Postgres DELETE that was rolled back. `resume` gave its count as a success, and an error in showing it said that it had taken effect.
- **Cause:** clients took an exact job for a write that had taken effect. A connection's job is exact before its commit, and stays so after a rollback.
- **Fix:** the page calls such a job Staged, the command says that it counts only with its transaction, and `resume` refuses it in any state.
- **Test:** `tests/web/test_statements.py`, `test_a_write_that_was_rolled_back_is_not_called_done`, and `tests/postgres/test_holding.py`, `test_no_client_takes_a_rolled_back_writes_job_for_its_effect`.
