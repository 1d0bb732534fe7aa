# Grants outlived an operator's replace

**Found by** independent tests of access, and of statements under faults.

**How it showed.** The old grantees still read the table's earlier jobs. The grants were listed nowhere, and could not
be revoked.

**Cause.** The record of grants stayed, and matched the guard that those jobs had pinned.

**Fix.** Grants count only under the guard of the table that now has the name.

**Test.** `test_grants_do_not_outlive_an_operators_replace` in `tests/access/test_guards.py`.
