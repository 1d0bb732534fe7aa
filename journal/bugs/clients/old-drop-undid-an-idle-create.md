# A held-up DROP undid a later CREATE IF NOT EXISTS

**Found by** an independent test of the fixes to transactions.

**How it showed.** Over Postgres, `CREATE TABLE IF NOT EXISTS` of a table that existed was acknowledged, and a `DROP` from
an older connection then removed it. No release had this bug.

**Cause.** Since a transaction holds results, such a statement committed nothing, and so left no mark.

**Fix.** It is held and committed like any other write, with no effect on what its transaction reads.

**Tests.** `test_a_create_that_finds_its_name_shuts_out_an_older_drop` in `tests/postgres/test_holding.py`.
