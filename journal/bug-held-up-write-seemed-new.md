# A write that was held up at its coordinator seemed new

**Found by** an independent test of the dating of writes.

**How it showed.** A raw upload of 800 KB waited for a killed gateway's successor, and then undid a later upload. So did a
write that was pipelined behind other requests while its coordinator was paused, over HTTP, or over Postgres with TLS.

**Cause.** Each was dated by the last bytes that its socket had received, and those came only once there was room. A new
gateway knew of no stall. A pipelined request followed a reply, which was taken to show that it was new.

**Fix.** The time before a gateway starts is a stall. An HTTP request that is read before the last one has been answered takes
that one's date, and so do Postgres messages that come within four turns of the event loop after the buffer is emptied.

**Cost.** Of two raw HTTP writes to one table that are pipelined, the second may have to be sent again.

**Limit.** Bytes that are still in the sender's own buffer have not arrived. If a slow network delivers them just at a
request's boundary, that request seems new, as one that a proxy held back does.

**Tests.** The last two in `tests/http/test_arrivals.py`, and `test_a_bare_write_behind_another_request_cannot_undo_a_later_one`
in `tests/tables/test_writes.py`.
