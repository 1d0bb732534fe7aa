# A rename closed a grantee's own jobs

**Found by** a review of 0.6.0's design, and then shown on real processes.

**How it showed.** Bob kept his grant of a renamed table, but was denied the jobs that he had run on it.

**Cause.** Grants were looked up under the name that the job had pinned.

**Fix.** They are found by the id in its guard.

**Test.** `tests/access/test_identity.py`.
