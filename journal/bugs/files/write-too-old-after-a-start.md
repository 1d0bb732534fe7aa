# A write just after a coordinator's start was refused as too old

**Found by** a test of statements under faults, and shown with the race forced.

**How it showed.** A write that named no revision got 429 or `54000`, as if a limit had been passed.

**Cause.** It had waited in the socket since before the coordinator had its ledger, so its revision was -1.

**Fix.** Its revision is 0. It goes ahead if its name has provably never been written. Otherwise it gets 409 or `40001`,
which ask for it to be sent again, and so does any such write from below the floor.

**Test.** `test_a_write_that_arrived_before_its_coordinator_started_is_not_too_old` in `tests/tables/test_turns.py`.
