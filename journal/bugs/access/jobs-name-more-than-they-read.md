# Jobs were open to users who may not know what they name

**Found by:** an independent test of access and the audit log.

**How it showed:** Everyone could read an operator's `EXPLAIN` of a query on `system.audit`. A job of
`typeof(COLUMNS(*))` showed hidden columns' names.

**Cause:** Names that are not stored tables got no guard. A table's columns were taken from the plan, which folds
`typeof`.

**Fix:** Any name that is not stored gives the job a private guard. Columns come from the syntax as well as the plan.

**Cost:** One more parse for each compile. A `*` in a subquery or a view now always counts as all columns.

**Test:** `tests/access/test_what_a_job_names.py`.
