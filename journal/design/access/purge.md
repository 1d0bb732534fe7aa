# A purge starts the table afresh, and pads etcd's log

## The problem

After a person's rows were removed from the files, their address was still in old results, in all three
coordinators' catalogs and in a new backup. `tests/purge` plants a value and looks for it in every file,
inside any compressed stream. Before a purge it finds it in packs, blobs, etcd's files and the backup.

## What to delete

| Option | For | Against |
| --- | --- | --- |
| Only the packs that name a removed chunk | Most of a large table's synopses stay. | Weights list rare values, a tree splits on values, and rollups are chosen from queries' constants. Each mixes many files. New weights mean new samples, which read every chunk anyway. Each new kind would need its own rule, and a mistake is a leak. |
| **A new lineage with no synopsis** | One rule for all kinds, present and future. It is the path that `replace=True` already takes. | The whole table is built again. |

Every earlier job goes for the same reason. One that began after the files changed still pins a synopsis
that was learned before.

A purge adds no second way to remove a pack, a staged file or a held run. The sweeps that exist do that,
and the purge waits until it has seen them gone.

## etcd's own files

| Option | Outcome |
| --- | --- |
| Compact and defragment | Cleans the database, but not the write-ahead log. At etcd's defaults a quiet cluster keeps its first log file for ever. |
| Have each member leave and join afresh | The quorum loses a vote each time. And a leader that still has its whole log in memory sends all of it to the newcomer, old values included. |
| Encrypt jobs' records with a key that a purge destroys | Puts a cipher on every commit, and does nothing for what earlier releases wrote. |
| **Compact, defragment, and pad the log until etcd lets go of the old files** | No member stops. It costs up to 64 MB of log and 5,000 empty entries. |

The last needs `--snapshot-count=5000`. Only it was built; the others were ruled out by how etcd works.
At first etcd deleted the files itself, with `--max-wals=1`. But it looks only every 30 s, and the test with
two purged disks in turn took 117 s. Now the coordinator deletes those that a running etcd has unlocked.

## What the test found

A failed job's error, which quotes the value that it could not convert, was in the coordinator's log. It is
no longer logged. Reading the code found two more: a warning about a CSV column quotes a value and was
carried from version to version, and a block's draft outlives an executor that is killed.

## Under load

Three coordinators and three workers shared one busy machine with three clients, which kept asking the purged
table and another. Four purges followed each other, each after the value was planted again.

| Fault | The purge took | Slowest job on the other table meanwhile |
| --- | --- | --- |
| None | 6.0 s | 0.11 s |
| A coordinator and a worker killed at about its start, and started again | 6.0 s | 0.16 s |
| A coordinator's disk emptied afterwards | 5.6 s | 0.09 s |
| A coordinator's disk rolled back to before it | 8.0 s | 0.16 s |

The value was in no file and no new backup after any of them, and none of the other table's 1,806 jobs failed
or was lost. In an earlier run the first purge took 10.1 s, and the slowest job 0.38 s. That run was cut off
in its last round, as the test's decoder was slow. With another seed, beside the test suite, the four took
8 to 14 s and the slowest job 1.1 s. Again nothing was left, and none of 1,632 jobs failed or was lost.

Purging a table with 10,000 jobs took 18 s.
