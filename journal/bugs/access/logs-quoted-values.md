# A node's log could quote a user's value

**Found by:** a review of the known limits of purges.

**How it showed:** Failed builds and unexpected errors were logged with their messages, which may quote a row. Paths had
the values of their `key=value` folders.

**Cause:** Each call decided for itself what to log.

**Fix:** The log's formatter gives an error's class and stack, and its message only if it is about the cluster or from a
system call. It masks those folders' values.

**Cost:** The log no longer says why a file could not be read, or gives the message of an unexpected error.

**Test:** `tests/purge/test_traces.py`.
