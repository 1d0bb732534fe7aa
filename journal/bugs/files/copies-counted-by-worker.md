# Two workers of one machine passed for two copies

Found by an independent test of the pool under stress, and an independent test of upgrades and restores.

**How it showed.** A second worker on a machine drew both copies there, and losing the machine lost 3 of 12 files.
Workers that shared a data folder got no replica at all. `short_files` was 0.

**Cause.** The repair, the shares and the counts each counted workers.

**Fix.** `tables/safety.py` counts sound copies by host, and takes originals with one inode and change time for one. A
spare replica goes only once the copies that stay have been read (`repair/surplus.py`), and only on the word of the
coordinator that last took stock.

**Cost.** More replicas where originals share a host. Each spare replica costs a reading of the other copies. Hosts are
told apart by the workers' addresses.

**Test.** `tests/repair/test_safety.py`, and `test_workers_that_see_one_file_have_one_copy`.
