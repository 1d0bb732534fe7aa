# A write that was denied had landed

**Found by** an independent test of the fixes to transactions.

**How it showed.** Eight writers shared a token that was revoked, 30 times. Of 236 writes that got `Denied` or `42501`,
16 were there.

**Cause.** The door checked the token again after every call, also after a commit. The Python client also took the
refusal of a repeat for the outcome of its first attempt.

**Fix.** A write's token is checked before it begins, against a recent ledger, and before its commit. It is not refused
afterwards. If a token ends between attempts, the client's `Denied` says that the write may yet take effect.

**Cost.** With tokens, a submit to a coordinator that has not read the ledger for 2 s first waits for one read.

**Tests.** `tests/access/test_late_revocations.py`.
