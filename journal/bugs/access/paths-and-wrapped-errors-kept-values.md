# Logged paths and wrapped errors kept values

**Found by** a reading of the logging code, and an independent test of the operator's tools.

**How it showed.** A log's path that began or ended with `key=value` was not masked, nor was one in a list. An
`Unavailable` that quoted a build's error was logged whole. The audit log kept `remove='u=VALUE/*'`.

**Cause.** The mask wanted a slash on both sides, and an error was judged only by its own class. The audit log did not
mask paths.

**Fix.** All such folders are masked in both logs, and a quoted cause is logged as it would be alone. A `COPY`'s
destination stays whole in the audit log, as a purge must name it.

**Tests.** `tests/purge/test_traces.py`.
