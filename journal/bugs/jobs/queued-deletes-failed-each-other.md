# DELETEs that waited in their group's line failed each other

**Found by** an independent test of the fixes to access and groups.

**How it showed.** With one job allowed at a time, two of three Postgres DELETEs of different rows got 40001.

**Cause.** A reservation took a job in line for idle, and lapsed. The next DELETE then pinned the same version.

**Fix.** It is kept while the job is in line, unless a running edit from another kind of client may be waiting for it, as that
has the group's place. A DELETE that has lost by the end of its job is sent again by its gateway, three times in all.

**Test.** `test_deletes_that_wait_in_their_groups_line_all_succeed`.
