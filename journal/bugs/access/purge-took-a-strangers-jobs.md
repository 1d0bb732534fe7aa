# A purge deleted the jobs of a stranger who reused a former name

**Found by** a review of 0.6.0's design, and then shown on real processes.

**How it showed.** `tmp` was renamed to `sales`. A purge of `sales` deleted the jobs on a later, unrelated `tmp`, and named
the tables made from it. It also turned clean too soon beside a table that was made before the rename.

**Cause.** Purges went by bare former names, and only some of their steps did.

**Fix.** Jobs and origins have ids, and every step asks one `Identity`.

**Test.** `tests/access/test_identity.py`.
