# A drop or a restore deleted last copies

Found by a review of the design, and a reproduction of the known issues on real processes.

**How it showed.** After a restore, a drop and an add, or `forget_absent` at a coordinator that lacked links to live
workers, fresh exact answers lacked files for good.

**Cause.** A replica that no table named was deleted.

**Fix.** The commit that takes a file out of its table writes a record of it (`sources/retiring.py`), and
`repair/strays.py` removes a replica only for a reason. It then lies in `file-copies/removed` for a day. Any other is
set aside with a label, and a table of its name takes it back (`sources/reclaiming.py`), unless the worker that had the
original says that it was deleted. Refusing a drop was the other choice, but would have broken programs after every
drain. Two faults of the first version were found by its own tests: a replica that was set aside undid the deletion of a
later file at its path, and a purge reached an unrelated table's file of the same bytes.

The model found a third, with seed 7. A table that was added again did not use its old replicas if their ids differed, so a job
failed on an original that was cut short just afterwards. A first version now names them. Seed 8 showed a fault of the model
itself: it put a new file at the path of one that had only replicas, and renamed it before any coordinator could see it. No
listing can tell that from a new file, so such a rewrite was then put only on a live worker, and followed by a refresh. That
hid all unseen rewrites, and was undone. Seeds 8 and 22 then failed again, both in this one way. The model now lets just the
covered file's rows count, if its rewrite was renamed or deleted within the same step, and then removes it as a user would.

**Cost.** Disk for a day of deleted files' replicas, and 9 bytes of the catalog for each file that leaves a table. A
dropped table's last copies stay until a purge.

**Test.** `tests/repair/test_last_copies.py`, and `tests/repair/test_model.py`.

A later run of seed 7 counted a renamed file twice. That happens if it is renamed between a drop and an add, and its worker is lost
before the old replica has gone. The first search now marks such a replica for good (`tests/repair/test_passed_over.py`).
