# A drain ended before the synopsis store had its pieces

Found by an independent test of the operator's tools.

**How it showed.** The last worker left during a brief outage of the store.

**Cause.** A repair that raised, or that waited to try again, reported nothing due.

**Fix.** Both keep every leaving worker, up to the drain's own limit.

**Test.** `tests/repair/test_drain_command.py`.
