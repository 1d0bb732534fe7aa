# Lost copies of a table's files are made again, as pieces

## The problem

Nothing copied a `workers:` table's files. With nine workers and two copies, no exact answer came after the second of
three losses, 30 s apart.

## Options

| Question | Tried or weighed | Chosen, and why |
| --- | --- | --- |
| Where a copy lies | In the data folder, where listings would find it | In the store of pieces. In the data folder it would outlive the user's deletion. |
| How jobs learn of it | A map beside the table | Replicas are the last of a chunk's `holders`, and have no stamps. So no planner changed, and nor do packs' ids. |
| How a copy is committed | By the call that made it | From workers' lists of their pieces. A copy whose maker or coordinator died is then taken up by the next round, with no case of its own. |
| An absent worker's original | Struck off once it is replaced | It stays. Struck off, a restart would have made every large file a new chunk, and a deletion made while the worker was down would have been missed. It is struck only when the file is deleted or rewritten on all live workers. |
| Which pieces are strays | All that no table names | Only those of a name that the ledger knows. A new cluster that waits for its restore would otherwise delete last copies. |
| The default count | That of the first listing | The most that users have made. Two copies often land a moment apart. |

## Measured

`experiments/files/replacing_workers.py`, on one busy machine: three coordinators, ten workers, 50 files of 1.9 MB in two copies, and
a query every 0.3 s. Every worker is replaced by a new, empty one, and the coordinator that repairs is killed halfway. One run each.

| Workers leave | Answers | Exact answer's p95, calm and churning | Files lost |
| --- | --- | --- | --- |
| Every 15 s, half with no notice | 349 of 349 right and fresh | 0.45 and 0.25 s | 0 |
| Three at once, drained; first version | One never came | | **13** |
| The same, now | 116 of 116 | 0.20 and 0.23 s | 0 |
| As the first, with six workers and 12 files of 64 MB | 58 of 58 | 1.2 and 2.6 s | 0 |

The first drain gave up when no coordinator was in charge, so that stopping a cluster stayed quick. A wave that met the
change of coordinators left in 0.2 s with its files. A worker now keeps asking while any coordinator says that it holds
files, and asks once more before it exits. That wave took 3.5 s.

A reckoning of 20,000 files on 3,000 workers takes 0.09 s of CPU, in a thread, and only when something has changed. It took
0.29 s before it skipped the files that have no replica.

`python -m faults.sources --calm 50 --faults 15 --seed 4 --copies 2` repaired files while they were moved, rewritten and
unmounted. Of that table's 230 answers, 227 were fresh and right, and 3 said that they were stale.

## Not done

- A replica that rots is not noticed until it is read, and is not made again.
- A pinned table is repaired after a disk is replaced, but is stale until it is refreshed.
- Replicas are not moved to new workers, nor off a host that has two.
- Copies are not charged to a machine class's throttle, and nothing ran on more than ten workers.

## Verifying a job after a repair

The fault harness found that `verify` failed once a file's holders had all been replaced, as a recount asked only those that the job had pinned. The same was true of packs, and of a job of fragments.
A recount now keeps the job's chunks, and takes their holders from the table's newest version. To use that whole version would not do, as it may have gained files. A task has just one file
of a `workers:` table, since files that shared their holders may no longer share any.

A snapshot from before its job moved to new holders is still refused. The move pins the newest synopsis and lets the old one go, so a replay could report a difference that is no fault.
