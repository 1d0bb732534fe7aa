# Tables that analysts write

**Problem.** A saved result of over 256 MB failed, no statement added a day to a table, and a transaction could write one
name. So dbt, `to_sql` and Ibis's `memtable` all failed. Any fix must keep the old promises: one commit decides, an error means
that nothing was written, and grants, purges and backups reach every row.

Only the chosen designs were built. The others were weighed by reasoning.

## One mechanism for every statement

A statement is a step, and its job only works out rows. Steps are played onto an overlay of the ledger's records, which the
rules of access read as they do the ledger. A transaction's queries see that overlay, and its commit writes it, expecting what it read.
A statement from Python is a transaction of one step, committed with its job's snapshot. This replaced three paths: one for views
and drops, one for made tables, and one for a transaction's single held write.

| Option for uncommitted and temporary tables | Why not |
| --- | --- |
| Real entries under hidden names, renamed at the commit | Savepoints need a copy for each statement, a lost connection needs a lease, and jobs, the audit log and purges would know the hidden names. |
| The gateway holds finished entries | Nothing names their blobs, so they are swept. An INSERT could not be applied to a table that has changed. |
| Steps, played again each time (chosen) | Each statement costs as many steps as came before, so there is a limit of 1,000. A temporary table lasts only as long as its jobs. |

## Who the catalog is

pyiceberg writes the manifests and metadata, but has no catalog. A worker writes a version's metadata, and the entry's `source`
comes to name that file. So there is no second commit that could disagree with the ledger, and the table is followed, checked and
sampled as any Iceberg table is. A `version-hint.text` would let other engines follow it, but a late write of one could take them back in time.

Each version has one snapshot, since old files are deleted and history would only grow. Manifests have no column ranges, so they hold
no value for a purge to find. The cost is that other engines prune only by row groups.

Files stay in their staging folder. `COPY` must move them, as their place says that they are whole. Here the ledger does, so S3 needs no copy.

## When a result is large

| Option | Why not |
| --- | --- |
| Always write files | A small result would lose its job's rows, its `ENUM`s and its intervals, and every cluster would need `outputs`. |
| Guess from the plan | Where a table is kept would depend on a guess, which is poor for joins and groups. |
| Run, and start again as files once the answer proves too large (chosen) | The first run is wasted, so `USING iceberg` skips it. |

At first a listing ran until it passed `limits.result_mb`. On a busy machine, with three workers, that took 6.8 times as long as a `COPY`
for 0.2 GB. Stopping it at twice `limits.lookup_mb`, which its files' summaries can often prove at once, gave 1.6 times for 0.6 GB.
A large `GROUP BY` is still computed twice.

## DELETE

A job rewrites the files that the condition cannot prune, and the commit swaps just those. It takes their list from the version that the job
pinned, which has no lineage and so cannot move. Position deletes would write less, but need each row's place from the scan, and every later
scan would lose its kernel. A lookup is rewritten whole. If it has only grown meanwhile, the new rows are kept, which is found by comparing
its first rows, since an earlier step of the same transaction may have shifted them.

The condition is bracketed and negated as text. That made `DELETE FROM t RETURNING`, `WHERE SELECT true`, and an ambiguous name under `USING`,
which was spelled as `EXISTS`, each delete every row. The tests against DuckDB had only valid statements, and a check from outside found these.
Such forms are now refused, with all of `USING`.

## Deleting files

A list of garbage in each commit would miss the drops and replacements that other calls make. So a folder is swept by what its tables' metadata
can reach. It is listed before the ledger is read, which makes that safe with no clock. Time only delays a deletion, for running jobs and for restores.
That was first told by workers' wall clocks, and the outside check had one that was a day slow sweep a fresh backup's files. To ask two clocks would
fail on one machine. So each file's age is kept, and a coordinator adds the time that it has itself seen pass since its own sweep, if that was the last.
A restored cluster may share the folder with the one that is still running, and each would take the other's new files for garbage. So it writes
elsewhere and deletes nothing. At first one that had an old worker swept as usual, which after a day took the only copy of every write
since the backup. Now only a purge sweeps there. The cost is that such a folder keeps its size until then.

A backup does not hold or pin the files. To hold them would send terabytes through a coordinator, and a pin needs to know when a tar
file has been deleted. A restore was tried with a data file, a manifest, the metadata, a write's folder and the table's folder gone. Each
query and write failed or was marked stale, and none gave fewer rows.

## A volume that is not mounted

A bare mount point is an empty folder, and so is a good new one. Once the ledger has a table there, a missing `_foresum` tells them apart. For the first:

| Option | Outcome |
| --- | --- |
| The operator makes `_foresum` | Sound, but an empty folder in `outputs` must work with no further step, as it does for `COPY`. |
| A marker made when the cluster first starts | It would be made beneath the mount point too, and every user of `COPY` would find it among their outputs. |
| `/etc/fstab` against the mounts (built) | Covers a mount that failed at boot, and covers `COPY` too. |
| A worker on another machine must see the new folder (built) | Covers every cluster of several machines, as no two share a bare mount point. |
| The ledger notes each mount that the place is seen on (built) | Covers a volume that was mounted by hand, and lost at a restart. |

What is left is one machine, with a volume that it neither lists nor has shown. Nothing distinguishes that from a plain folder.

## Not built

`UPDATE`, `MERGE`, macros, partitions, merging small files, and keeping synopses across a rename.

Racing `DELETE`s conflict by the files that they read, and not by those that lose a row, since a job's answer does not say which file each row came from.

Ibis 12 beside sqlglot 30.44 ends `sql()` with a `DROP VIEW IF EXISTS` that has no name, as it passes the name in a field that sqlglot no longer prints.
That is not SQL, and to accept it would report a drop that did not happen. Beside sqlglot 28.10 the name is there, and `sql()` works.
