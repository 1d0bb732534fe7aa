# A deletion on a forgotten worker does not count

**Found by:** An independent test of replicas, on real processes.

**How it showed:** A worker was given up with `forget_absent`, and replicas kept its files. One file was deleted from its
disk, and the worker returned. Fresh answers still had that file. A deletion after its return did count.

**Cause:** Forgetting strikes off the worker's originals, and drops the notes that tell its disk from a new one. So
nothing shows that the missing file was deleted, and not lost.

**Still open.** No fix has been tried. The table could keep the originals and the notes, as it does for a worker that has
drained, but purges and the list of absent workers read those too. `refresh(remove=...)` deletes the file.

**Test:** `test_a_deletion_counts_when_a_forgotten_worker_returns`, in `tests/repair/test_forgetting.py`, is expected to fail.
