# Commands that were cut short exited with 0

Found by an independent test of the operator's tools.

**How it showed.** `cluster up -- COMMAND` succeeded when a signal ended its command. By reading, so did a worker that was stopped
between its first proof and its last.

**Cause.** The first suppressed the interrupt around the command too. The second took its first proof for its last.

**Fix.** They exit with 130 and 3.

**Test.** `tests/repair/test_drain_command.py`.
