# A view was shown to everyone while a table beneath it was missing

**Found by** an independent test of access and purges.

**How it showed.** After a drop, all could read the text of a view of a private table. So they could that of a view of
`system.audit`.

**Cause.** A name with no entry was skipped.

**Fix.** It closes the view to all but its maker and operators. So do the audit log, and a private table that only an
unused CTE names.

**Test.** `test_a_view_of_what_is_missing_or_of_the_audit_log_is_not_listed` in `tests/access/test_guards.py`.
