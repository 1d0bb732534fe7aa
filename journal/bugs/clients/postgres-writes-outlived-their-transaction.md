# A write outlived its transaction, and one that was held up undid a later one

**Found by** running pandas's `to_sql(if_exists="replace")` against an upload, and by a proxy that held one request back.

**How it showed.** pandas's `DROP` worked, its `CREATE` was refused, and the upload was gone. So it was after
`BEGIN; DROP TABLE t; ROLLBACK`. A proxy kept a bare `DELETE /v1/tables/NAME` until its client had given up and uploaded
the table again, and then passed it on. A late grant undid a revoke in the same way.

**Cause.** A Postgres write took effect at once. A write that named no revision took its place in the order when it
reached the coordinator's machine, by the kernel's clock for that socket.

## Transactions

| Option | Verdict |
| --- | --- |
| Warn at the rollback | That was 0.3.0. pandas shows no notice, and the rows are gone. |
| Refuse every write over Postgres | Safe, and it breaks every documented `CREATE VIEW` from psql. |
| Refuse writes inside `BEGIN` | It breaks psycopg's default mode, and `DROP TABLE t; SELECT typo` in one message still loses the table. |
| Commit any number of writes in one commit of the ledger | Each `CREATE TABLE AS` is a job that stores its table with its last snapshot. Several would need staged tables that only one session sees, in the catalog, the access rules and purges. Not built. |
| Hold one write until the commit | Chosen. That write is already atomic, so the coordinator needs nothing new. |

`DROP` and then `CREATE` of one name is the commonest script, so it becomes one `CREATE OR REPLACE`. A replacement may
keep grants that a drop would end, so the pair is refused for a table with grants. A second name is refused. psycopg's
users create a view and query it before they commit, so such a query gets the held text as a CTE. One that reaches the name
through a stored view is refused.

## Writes that are held up

A proxy sends the same bytes, at the same moment, as a user who means to drop the new table. So any rule that refuses one
refuses the other. Refusing for a while after another write only moves the window. A `Date` header has the client's
clock. The hang-up tells them apart, but only if it comes in time. A late drop was sent 8 times for each gap between its
bytes and the hang-up:

| Gap | Took effect over Postgres | Over HTTP |
| --- | --- | --- |
| 0, 0.5 and 2 ms | 0 | 0 |
| 10 ms | 0 | 7 |
| 50 ms | 8 | 8 |

So both are now refused. **HTTP** needs `Foresum-Since`, unless the name has no table and no remembered write, where there
is nothing to undo. **Postgres** has no place for a revision, but a client sends a message only after the last reply, so
the message that commits is dated by that reply. A `COMMIT` that follows the reply to its write shows that the client
still waited, so a notebook whose transaction has long been open is not refused. The cost falls on an idle connection with
`autocommit` whose user wrote the name elsewhere: it gets one `40001`.

This removed the dating of sockets by `TCP_INFO`, the tracing of stalls, and the 50 ms in which a later write passed for
an earlier one.

**Limit.** A pooler that holds an `autocommit` write, and then sends it on a connection that has just served someone else,
is the client as far as Foresum can see.

**Tests.** `tests/postgres/test_transactions.py`, the last three in `tests/stages/test_effects.py`, and
`test_a_write_with_no_revision_cannot_undo_another` in `tests/tables/test_writes.py`.
