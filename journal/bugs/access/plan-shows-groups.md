# A plan showed anyone its user's groups

**Found by** an independent test of access and purges.

**How it showed.** `GET /v1/jobs/ID/plan` gave the groups that `system.jobs` withholds, and the columns that the user
was granted.

**Cause.** It returned the job's whole record.

**Fix.** Both are left out for all but that user and operators.

**Test.** `test_a_plan_shows_groups_only_to_their_user` in `tests/access/test_guards.py`.
