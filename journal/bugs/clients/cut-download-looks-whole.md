# A cut download looked whole over HTTP/1.0

**Found by:** An independent test of the clients.

**How it showed:** 585,088 of 3,000,000 rows, with status 200 and a clean close.

**Cause:** With no length and no chunks, only the close ends the reply, and the kernel closes a dead process's sockets
cleanly.

**Fix:** The socket has a linger of zero until the last byte is with the kernel, so any earlier end is a reset.

**Test:** `test_a_download_is_reset_by_a_revoke_or_a_crash_and_by_nothing_else` in `tests/client/test_wholeness.py`.
