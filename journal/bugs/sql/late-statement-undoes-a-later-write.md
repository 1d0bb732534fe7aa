# A statement that waited in a paused coordinator dropped a later table

**Found by** an independent test of statements under faults.

**How it showed.** A `DROP TABLE IF EXISTS` reached a frozen coordinator. Its client gave up and made the table again
elsewhere. The coordinator woke and dropped it.

**Cause.** A statement took its place among the writes when it was carried out, not when it arrived, and tried again
whenever it was fenced.

**Fix.** A submit carries the time at which the kernel received it, over HTTP and Postgres, or else `Foresum-Since`,
which the Python client sends. A fenced statement gets 409 or `40001`. A mark now names the Postgres connection that
wrote it, so that the statements of one script do not fence each other.

**Cost.** A statement from Python takes one more round trip. Of two that race for one name over Postgres or raw HTTP,
one may have to be sent again.

**Test.** `test_a_statement_that_sat_in_a_paused_coordinator_drops_no_later_table` in `tests/stages/test_effects.py`.
