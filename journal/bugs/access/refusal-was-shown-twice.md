# One refused call showed twice in the audit log

**Found by:** a test of refusals, which failed once on a busy machine.

**How it showed:** It found two denials for one call. The same call, sent to three coordinators, always gave three.

**Cause:** A client repeats a call at another coordinator if the first is slow. Each coordinator left out only the
repeats of what it had itself already stored.

**Fix:** A reading of the log leaves out a refusal that is the same as one which it shows from the minute before. All
are still stored.

**Cost:** A reading sorts its refusals once more.

**Test:** the last two of `tests/access/test_audit_of_refusals.py`.
