# A made table showed new private rows to the old one's grantees

**Found by** a reading of the manual against the code.

**How it showed.** `CREATE OR REPLACE TABLE report AS FROM payroll` let whoever had been granted the old `report` read
the payroll.

**Cause.** A replace keeps grants, wherever its rows come from.

**Fix.** A made table records the private columns that went into it. If its replacement has others, only those who may
read them keep their grants. So a nightly rebuild keeps all of its readers.

**Cost.** A table made by an earlier release has no such record, so its grants may have to be given once more.

**Test.** `test_a_made_table_keeps_only_grants_that_show_nothing_new` in `tests/access/test_guards.py`.
