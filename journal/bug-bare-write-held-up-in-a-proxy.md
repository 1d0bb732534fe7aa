# A write with no headers that is held up on its way can undo a later one (open in part)

**Found by** a reading of the manual against the code, and shown with a proxy.

**How it showed.** A proxy kept a bare `DELETE /v1/tables/NAME` until its client had given up and uploaded the table
again, and then passed it on. A late grant undoes a revoke in the same way.

**Cause.** A write takes its place in the order when it reaches a coordinator's machine, unless it names an earlier
revision.

**Fix.** None is complete. The proxy opens a new connection and sends the same bytes, at the same moment, as a user who
means to drop the new table. So any rule that refuses one refuses the other. Three were weighed. Demanding
`Foresum-Since` breaks every documented `curl` call. Refusing bare writes for a while after another write breaks a
script that uploads and then grants, and only moves the window. A `Date` header has whole seconds and the client's
clock, and the clients that send no revision send no date either. What could be closed is: statements now take
`Foresum-Since`, the Python client and the command send it with them, and their time in a paused coordinator is covered
on every protocol.

**Postgres** has no place for a revision, but a client sends a statement only after the last reply, so that reply's
revision can stand for one. That is now done for the first statement of a transaction, which drivers send as soon as
`BEGIN` is answered. It holds through a pooler too, as a transaction keeps its connection. The cost is a `40001` for one
who types `BEGIN`, waits while another connection writes the name, and then writes it.

For any other statement the last reply may be hours old. A session that was idle while its user uploaded the table
elsewhere, and then drops it, shows the server the same bytes at the same times as one whose drop was held up. To refuse
both would fail a pool that creates on one connection and drops on another, and a notebook that never commits. The
protocol has no question that every driver answers, so the server cannot ask whether the client still waits. A kept-alive
HTTP connection is the same case, and a proxy's is shared by many clients.

**The hang-up** is what tells them apart: a client that still waits has a write that is merely concurrent. Every commit
already checks for it. A late drop was sent 8 times for each gap between its bytes and the hang-up:

| Gap | Took effect over Postgres | Over HTTP |
| --- | --- | --- |
| 0, 0.5 and 2 ms | 0 | 0 |
| 10 ms | 0 | 7 |
| 50 ms | 8 | 8 |

So what is left is a proxy that passes the hang-up on later than the write, or never. Waiting a second for it, whenever
another connection has written the name since this one's last reply, was weighed and not built. It only moves the
window, and such a write would get `40001` from any other in that second.

**Tests.** In `tests/stages/test_effects.py`, `test_a_write_that_is_held_up_after_its_begin_undoes_no_later_one`. These
are expected to fail: `test_a_bare_write_that_is_held_up_before_it_arrives_undoes_no_later_one` and
`test_a_statement_that_is_held_up_outside_a_transaction_undoes_no_later_one`.
