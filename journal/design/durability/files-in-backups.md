# The files of written tables in backups

0.6.0's backups only named them, so two scripts lost a table with every command exiting with 0. A backup must hold them by default, copy only the
new ones, and work where the operator's machine shares no folder with the workers.

## Where the copies lie

None of these was built and timed. They were judged by what each loses.

| Option | Why not |
| --- | --- |
| In the tar | One file stays one file, but each backup copies every byte, and all pass one coordinator. |
| Pins that keep the sweep off the originals | It does not outlive the volume, and a purge must then break backups or leave values. |
| Hard links to the originals | The same volume again. |
| A folder for each backup, linked to the last one's | To delete a backup is plain. But S3 has no links, and a sync to another site would send each folder whole. |
| **One folder that the backups beside it share** | Chosen. A copy is named by its digest and its own random name, so a listing is the whole index. |

The shared folder needs pruning. I first meant each backup to delete what no tar beside it needs, and then only what the tar that it replaces had
needed. Both lose data silently once a script encrypts, recompresses or moves its tars, which is what backup scripts do. So only `--prune` deletes.
The price is that an erased value stays there until the operator prunes, as it stays in a tar until that is deleted.

## Who copies

A worker does if it sees a file that the command has just made there. A path alone proves nothing, as `/backups` may be another disk on each machine.
Otherwise the command fetches each file through a coordinator. One function checks and one writes, on either side.

An original is held to its chunk's sums before it is copied, so damage does not enter a backup. Copies that are there already are read again
each time, or one bad sector would spoil every later backup. In S3 they are trusted.

## The restore

Iceberg's manifests have absolute paths, so they are not saved. A restore writes one manifest from the table's own list, under the saved schema.
It then surveys the new metadata in the same lineage. To rewrite the chunks' paths would save reading the footers, but their stamps, inodes and
ETags all change, and a folder may become S3.

A backup that holds its files is refused whole if one is damaged. One that only names them restores the rest and exits with 1, as 0.6.0's
operators have nothing better.

A wrong guess: I took `Chunk.content` for one kind of digest. For a small object it is a fingerprint, and the first backup from S3 called every
file damaged.
