# What a purge leaves outside the nodes

Eleven scripts showed a purge that was clean beside its value, stalled, or advised a loss. In most, the report was worked out from what was in sight,
or from names. The options below were judged by those scripts, and none was timed.

## One record

The purge lists each place that may have old rows, with its volume. An entry goes only when a worker that has that volume shows it empty or swept.
Those of an announced table's originals go by worker.

| Option | Why not |
| --- | --- |
| Mend each probe, so that doubt counts as dirty | A probe cannot doubt a place that it no longer knows of, as after a drop or a change of setting. |
| Mark each folder's own record | A purge would write a key for each folder, and etcd takes 128 in a commit. |
| Sweep as part of each coordinator's cleaning, as 0.6.0 did | A late coordinator sweeps later files, and one folder's failure stalls all. |
| Keep "working" while a folder fails | `purge` would never return. It is named in `unseen_files`, which earlier clients also take for not clean. |

A report looks again only at what an operator may delete, so that its advice rests on a listing of that moment. Sweeps and searches run behind it.

## What is deleted, and what only named

A folder is swept if it is the purged table's, or an ended heir's that this cluster wrote. A folder whose origins are unknown, or another table's
that came with a backup, is named. I first meant to sweep every folder that no table has, which needs no origins. But a backup that only names its
files, as all of 0.6.0's do, would then lose a dropped table to any purge.

After a restore, another table's old folder may have later writes from anywhere. To name them all would make no purge clean until each was deleted.
So the restore records a digest of the files that the table had there, and the folder is named only if a search finds others. A folder on a volume that
is no longer among the `outputs` is not searched, unless it is the purged table's or an heir's.
