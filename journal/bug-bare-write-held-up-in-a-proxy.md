# A write with no headers that is held up on its way can undo a later one (open)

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
on every protocol. Postgres has no place for a revision, so a statement that a pooler holds back is open to the same
fault.

**Test.** `test_a_bare_write_that_is_held_up_before_it_arrives_undoes_no_later_one` in `tests/stages/test_effects.py`,
which is expected to fail.
