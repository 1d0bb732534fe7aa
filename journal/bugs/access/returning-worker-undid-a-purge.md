# A forgotten worker brought erased rows back

**Found by** a reading of the known issues, and shown by an independent test.

**It showed** as erased rows in fresh answers, after a worker that had been forgotten returned with its copy of a removed file.

**Cause.** The survey took that file for a new one.

**Fix.** A table remembers the holders that it has forgotten, and a purge marks them with its time. A file of theirs
that is older, and that the table does not have, is left out. The table is stale and names it, until it is deleted or
touched. To keep the removed paths instead would not do: a path may itself be the erased value. A disk that is
restored from a copy has new change times, and is taken as new files.

**Test.** `test_a_forgotten_worker_holds_up_no_purge_and_brings_back_no_file`

## The same, in other forms

**Found by** an independent test of that fix.

**It showed** if the worker was forgotten by an add, if the table was replaced, or dropped and added, after the purge,
if the worker's folder was mounted late, or if its old copy had the size of the rewritten one, which was then removed.

**Cause.** A first survey began with no memory. A bar was lifted at the first listing without a barred file, and a
copy was let in by its size alone.

**Fix.** `catalog/barring.py`. A new table takes over the forgotten holders and bars of the last one of its name, if
their folders overlap, and the purge's record keeps the bars over a drop. No bar is lifted. A copy is let in only
beside one that stays.

**Cost.** A file from before the purge that is later moved into the table within its folder, on a worker that was once
barred, must be touched. The purge's record has two more fields, with defaults.

**Tests.** `tests/purge/test_returning.py`

## Forgotten later, or dropped first

**Found by** a reading of the second fix, and shown on a cluster.

**It showed** if the worker was forgotten only after a purge that it had missed, or if the table was dropped between
the forgetting and its first purge.

**Cause.** Only a table's own list of forgotten holders was barred, as it stood when the purge began.

**Fix.** A purge bars every worker that the cluster has ever named and has since forgotten. One that misses a purge is
barred, from that purge's time, by whatever add, refresh or striking off forgets it.

**Cost.** The folders of a dropped table are not known, so its bars hold for any later table of that name on workers'
disks.

**Tests.** `test_forgotten_only_after_it_was_dropped_and_purged` and the next two, in `tests/purge/test_returning.py`.

## A disk that was not mounted

**Found by** an independent test of the operator's tools.

**It showed** when a running worker's disk was away through a purge, and came back with the erased file.

**Cause.** Only absent workers counted as forgotten. One whose files were given up under an empty mount point did not,
nor did one whose files all had other copies.

**Fix.** `Places.unmounted` keeps the folders that a worker lost with a disk, until it lists a file there, and a purge
bars that worker. A replace counts a holder that now lists nothing as forgotten. A drop leaves those workers' names
under `catalog/unmounted/`, for later purges of that name.

**Test.** `test_its_disk_was_not_mounted` in `tests/purge/test_returning.py`.

Those two notes were [later narrowed](purge-barred-a-live-worker.md) to the folders that were lost.
