# A drain exited with 0 beside the only copy of a file that was set aside

Found by an independent test of files' last copies.

**How it showed.** The disk was thrown away, and `accept` found nothing.

**Cause.** The proof looked at a listing from which such files are hidden.

**Fix.** The file keeps its replicas, and the drain names each hidden original and fails.

**Test.** `tests/repair/test_set_aside.py`.
