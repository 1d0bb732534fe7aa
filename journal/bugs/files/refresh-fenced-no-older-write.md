# An older write could land on top of a refresh

**Found by** a reading of the promises against the code, and shown over HTTP.

**How it showed.** A drop, upload or replace that its client had given up took effect after a later refresh had been
acknowledged.

**Cause.** A refresh wrote no mark, lest frequent ones starve a slow add.

**Fix.** It has a mark of its own, which stops every older write but a refresh or a purge. A coordinator keeps a fenced
add's survey for a minute, so that the next attempt need only catch up. An add that names no revision cannot be known
again, so only a refresh from before its work began stops it.

**Cost.** One more key for each table that a client refreshes. A write that races a refresh may get 409.

**Tests.** `test_a_call_that_was_given_up_cannot_follow_a_refresh` in `tests/tables/test_writes.py`, and
`test_a_refresh_during_every_survey_starves_no_add` in `tests/tables/test_turns.py`.
