# One user could fail another's next Postgres statement

**Found by** an independent test of access and purges.

**How it showed.** A user who saw a session's job submitted one under the next id.

**Cause.** A session numbered its jobs in order.

**Fix.** Each id ends in 64 random bits.

**Test.** `test_the_id_of_a_sessions_next_job_cannot_be_taken` in `tests/stages/test_effects.py`.
