# A valid token with many groups is refused

**Found by** an independent test of clients. A token with 200 groups that are UUIDs gets a bare HTTP 400.

**Cause.** aiohttp takes 8,190 bytes in a header, and the Postgres port 10,000 in a password.

**Still open.** A higher limit also raises what a caller with no token can make a gateway hold, so the number of headers must be bounded with it.

**Test.** An expected failure in `tests/access/test_tokens.py`.
