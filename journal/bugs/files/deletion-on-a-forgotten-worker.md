# A deletion on a forgotten worker does not count

**Found by:** An independent test of replicas, on real processes.

**How it showed:** A worker was given up with `forget_absent`, and replicas kept its files. One file was deleted from its
disk, and the worker returned. Fresh answers still had that file. A deletion after its return did count.

**Cause:** Forgetting strikes off the worker's originals, and drops the notes that tell its disk from a new one. So
nothing shows that the missing file was deleted, and not lost.

**Fix:** The table keeps both apart, in `Places.given_up`, which no purge or list of absent workers reads. When the worker
returns, its missing originals are named again, and are judged as any others. If none of its files is left on the same
disk, an operator may only have cleared it for a new start. The replicas then keep the files, and the table is stale
until the operator decides.

**Cost:** About 25 bytes for each such file, until the worker returns or the file goes. For a drop and an add, see
forgotten-worker-after-a-drop.md.

**Test:** `tests/repair/test_forgetting.py`.
