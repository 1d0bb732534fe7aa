# A write that was held up at its coordinator seemed new

**Found by** an independent test of the dating of writes.

**How it showed.** A raw upload of 800 KB waited for a killed gateway's successor, and then undid a later upload. So did a
write that was pipelined behind other requests while its coordinator was paused, over HTTP, or over Postgres with TLS.

**Cause.** Each was dated by the last bytes that its socket had received, and those came only once there was room. A new
gateway knew of no stall. A pipelined request followed a reply, which was taken to show that it was new.

**Fix.** The time before a gateway starts is a stall. An HTTP request that is read before the last one has been answered takes
that one's date, and so do Postgres messages that come within four turns of the event loop after the buffer is emptied.

**What that left open.** Bytes that were still in the sender's own buffer had not arrived, so a slow network could still make a
request seem new.

**Why it can no longer happen.** No write is dated by its arrival any more, and the code above is gone. An HTTP write names a revision
that its client read before sending it, or is refused. A Postgres write is dated by the reply before it. A delay cannot make either
date later. See [that entry](../clients/postgres-writes-outlived-their-transaction.md), which also has the limit with a pooler.
A Postgres client that pipelines a write is in the same case: if those bytes are held until after the reply before them, they are just
what a client that had waited for that reply would send.

**Tests.** `test_a_postgres_write_that_is_held_up_undoes_no_later_one` and
`test_a_bare_write_that_is_held_up_before_it_arrives_undoes_no_later_one`, in `tests/stages/test_effects.py`.
