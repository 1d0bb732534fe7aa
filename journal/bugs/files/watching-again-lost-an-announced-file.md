# Watching an announced table again lost a file

Found by an independent test of files' last copies.

**How it showed.** A writer deleted its original, as it may. The table was altered to `watched`, and the file ended.

**Cause.** The first survey took the earlier deletion for a witnessed end.

**Fix.** The alter takes an inventory first. No holder is a witness until it has been listed once since, and the alter does that
before it returns. Announced files' labels lose their folders, so a drop cannot do the same.

**Test.** `tests/repair/test_announced_calls.py`.
