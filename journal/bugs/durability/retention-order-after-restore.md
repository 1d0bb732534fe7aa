# After a restore, retention deleted the newest jobs

**Found by:** An independent test of the operator's tools.

**How it showed:** Of 40 restored jobs, a random 20 expired first.

**Cause:** A job's age is its progress record's revision, and a restore loaded 100 to a commit, in any order.

**Fix:** They are loaded in the order in which they ended, which also breaks ties within a commit.

**Test:** `test_the_oldest_jobs_are_the_first_to_expire_after_a_restore`, in
`tests/durability/test_restored.py`.
