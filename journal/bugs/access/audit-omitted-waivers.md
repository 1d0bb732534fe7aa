# The audit log omitted what a refresh waived

**Found by:** a reading of the code of the audit log.

**How it showed:** A refresh that gave up files or accepted erased ones looked like any other.

**Cause:** Its record had no detail.

**Fix:** It has `remove`, `forget_absent` and `accept_erased` if they are set. An add has the last.

**Test:** `tests/purge/test_traces.py`.
