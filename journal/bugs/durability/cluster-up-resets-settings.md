# `cluster up` reset its folder's settings

**Found by:** An independent test of the operator's tools.

**How it showed:** `kept_jobs` and `audit.days` went back to their defaults at each start, so retention
deleted what they were raised to keep.

**Cause:** `LocalCluster` took only the coordinators from the file, and wrote it again.

**Fix:** It starts from the file, changes only what it is given, and writes it only if that differs.

**Test:** `test_a_local_cluster_keeps_the_settings_of_its_folder`, in `tests/cluster/test_folders.py`.
