# A purge waited for a forgotten worker that held none of its files

**Found by** an independent test of purges.

**It showed** as a worker that stayed `absent`, after it was forgotten through another table as the manual says.

**Cause.** The purge waited for every worker that its table had ever listed to be listed again, or forgotten by that table.

**Fix.** It stops waiting for one that the cluster has forgotten, unless the table has a chunk on it.

**Test.** `test_one_that_held_no_file_is_forgotten_by_any_table`
