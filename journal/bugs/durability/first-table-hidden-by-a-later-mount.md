# The first table was hidden by a later mount

**Found by:** An independent test of what 0.6.0 admits. The volume was in no list, and had never been seen mounted.

**Cause:** A bare mount point looks like any empty folder. To refuse one would refuse every plain `outputs` folder, which the manual allows.

**Fix:** A worker keeps the folder open if it is on the root file system, and moves the tables onto a volume that covers it. A copy alone would leave
rows where no purge reaches. A mount that is made while no worker runs still hides them: only root could look beneath it.

**Test:** `test_tables_are_moved_onto_a_volume_that_is_mounted_over_them`, whose second case is an expected failure.
