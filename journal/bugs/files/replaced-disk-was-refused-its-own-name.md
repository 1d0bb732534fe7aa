# A replaced disk was refused its own name

Found by the model of files with three coordinators, in three of eleven seeds, before any release had it.

**How it showed.** A wiped worker exited: it could not be `worker-2`, as its folder was that of `worker-2`.

**Cause.** The new guard against renamed workers. One coordinator bound the name while another waited for the old holder.

**Fix.** The guard passes over the name that is asked for.

**Test.** `tests/repair/test_workers_folders.py`.
