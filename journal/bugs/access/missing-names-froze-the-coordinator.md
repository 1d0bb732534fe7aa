# A query of 182 missing tables froze its coordinator for 5 s

**Found by:** An independent test of access, with 750 tables.

**Cause:** For each missing name, `Access.table` decoded the catalog and compared every name for a hint, which its caller then suppressed.

**Fix:** The hint is worked out only when the error is shown, and from the 64 readable names that share the most pairs of letters.

**Test:** `tests/access/test_hints.py`.
