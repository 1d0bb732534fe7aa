# A statement that was refused took effect afterwards

**Found by** an independent test of statements under faults.

**How it showed.** A coordinator froze with a `DROP TABLE` in its socket. The client repeated it elsewhere, and raised the
refusal that it got there. The first coordinator woke, found the cause gone, and dropped the table.

**Cause.** A statement's job is its receipt, so one that failed left nothing for its other attempts to find.

**Fix.** A refusal is committed before it is answered, expecting that there is no job, and the job's commit expects that
there is no newer refusal. An attempt from before it gets the same error. A later one may use the id again. Overload is
not recorded, as that would add to it and a gateway may be the one to refuse. So if an attempt at any write has gone
unanswered, the Python client raises `Unavailable` in place of `Overloaded`.

**Cost.** One commit for each statement that is refused over HTTP.

**Tests.** `test_a_statement_that_was_refused_does_not_take_effect_in_an_older_attempt` in
`tests/stages/test_effects.py`, and the last of `tests/client/test_failover.py`.
