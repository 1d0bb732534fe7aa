# The command exited with 0 for a table that it did not write

**Found by** two independent tests, of writes and of a week's work with dbt.

**How it showed.** With `--stop-when-ready` or `--on-limit best`, a `CREATE TABLE AS` that was cancelled or stopped once it was ready
printed its estimate and exited with 0.

**Cause.** The command had its own test of success, which predated writes.

**Fix.** All clients use `is_success`, by which a write succeeds only when it is exact. The command prints no rows for one that failed.

**Test.** `test_the_command_fails_for_a_write_that_was_only_ready` in `tests/writes/test_clients.py`.
