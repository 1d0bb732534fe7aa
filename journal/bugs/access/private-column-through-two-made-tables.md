# A new private column reached old grantees through a second made table

**Found by** an independent test of statements and grants.

**How it showed.** `report` was made from `staging`, and granted. `staging` was made anew from `payroll.salary`, and the
rebuilt report showed that to its old grantees.

**Cause.** A made table recorded only its direct sources.

**Fix.** It also records all that went into them, as its job read them.

**Cost.** A new column anywhere in `staging` ends the grants of those who may not read `staging`, even if the report
does not use it.

**Test.** `test_a_new_column_is_followed_through_a_table_between` in `tests/access/test_made_tables.py`.
