# An emptied coordinator exited on a full disk

**Found by:** A reading of the fault harness, and then a test of the known bugs.

**How it showed:** It ended with a traceback on `identity.json`, and stayed down once there was room.

**Cause:** Only etcd's start was tried again.

**Fix:** Making the folder, its mark and its stores is tried twice a second while the disk is full. The
harness had only counted that exit, and now fails a run for one.

**Test:** `test_a_coordinator_with_an_empty_folder_waits_for_room`, in `tests/cluster/test_folders.py`, and
`test_a_node_that_exits_by_itself_fails_a_run`, in `tests/faults/test_check.py`.
