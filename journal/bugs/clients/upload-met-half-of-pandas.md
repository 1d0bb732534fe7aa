# Uploads from several threads met half of pandas

**Found by** an independent test of the fixes to transactions.

**How it showed.** In a program that had not imported pandas, the first uploads from threads raised `AttributeError`.

**Cause.** Arrow imports pandas when it first needs it. Another thread found the unfinished module in `sys.modules`.

**Fix.** Uploads and parameters wait for an import that is under way.

**Tests.** `tests/client/test_half_imported.py`.
