# A Postgres cancel was lost unless a job was running

**Found by** an independent test of the clients.

**How it showed.** A statement that was cancelled while it compiled ran for 11 s, and replaced its table.

**Cause.** A cancel ended the jobs with its connection's label, and never reached the connection.

**Fix.** The coordinator passes it to its gateways. The one with the connection stops what it is doing, or the next step
before its reply. A commit that has been sent is not interrupted.

**Cost.** One more message from the gateway for each connection.

**Tests.** The last in `tests/postgres/test_holding.py`.
