# A drained worker kept every purge unfinished

**Found by** an independent test of the operator's tools.

**It showed** as a worker that was `absent` in every purge, and an alert that never cleared.

**Cause.** Only an add of a `workers:` table shortened the list of known workers, and nothing struck a forgotten one off a purge.

**Fix.** `forget_absent` on any table of files forgets absent workers, and purges strike those off.

**Test.** `test_a_forgotten_worker_holds_up_no_purge_and_brings_back_no_file`
