# A purge is clean only on proof

## The problem

0.5.0's purge said "clean" beside the erased value in four ways. Each was a guess that leaned towards clean.

| Evidence that was missing | The guess |
| --- | --- |
| An output's `_SUCCESS`, or under 0.4.0 a record with its token | A later `COPY` was accepted for that folder, so it wrote what is there. |
| The origins of a table that 0.3.0 made | The audit record with the latest time says whether it is an upload. |
| Whether a restored purge knew of a replica | The replica was rightly spared, and the worker was then called clean. |
| The order of two events on different coordinators | Their clocks give it. |

Reading every use of a time in `coordinator/purging` and the audit log found five more of the last kind, which no test had shown:

- A `COPY` after a purge, through a clock that lagged, lost its path in the audit log. The next purge could not find it.
- A table made from `system.jobs` through a clock that was ahead counted as later than the purge.
- A table made from two others took the smaller of their purges' times, which under skew was the later purge.
- A made table's own purge counted only if its time was later than that of its source's.
- An old audit record kept a made table's column names if its time was before that of the `CREATE TABLE`.

Two more needed no clock. A `COPY` of `system.jobs` was never named, though a table made from it was. Nor was a `COPY` that was
recorded between the purge's reading of the log and its commit.

## The rule

Whatever may hold old rows is named until something proves that it does not.

| Thing | What clears it |
| --- | --- |
| A folder | It is empty, or its `_SUCCESS` has the token of a recorded `COPY` to it that is not among the purge's suspects. |
| An unmarked table | The audit log has an upload under its name, and no `CREATE TABLE`. |
| A replica that a cleaned worker still has, and no table does | It goes, or a table takes it back. |

The suspects are the ids of the table's `COPY`s when the purge began, in a blob of the name's `History`. Purges are ordered by a
rank, which exceeds every rank in the ledger, and whose commit expects that no other purge has begun.

## Options that lost

- **Turn round the test of the token, and keep the times.** It is one line, and ends the case of the missing `_SUCCESS`. But a later
  `COPY` through a lagging clock still loses its record.
- **Keep the suspects in the purge's own record.** A `COPY` a minute gives 43,000 ids a month, and that record is decoded at each submit.
- **Push an audit record's time past the last purge's.** It needs no blob, but one clock that was a year ahead would falsify every later record.
- **Make `Purge.began` itself monotonic.** Workers compare it with their files' times, so one bad clock would bar good files.
- **Have a restored purge delete the doubtful replica.** It may be the last copy of a file that was accepted after the backup.

## Outputs that are old, or out of sight

Three more gaps leaned towards clean. A `COPY` was forgotten with its audit record. A `COPY` of a made table was tied to that table's
sources only by its job. And a missing folder counted as deleted, though no worker that was asked had its volume.

| Gap | What was built | What lost |
| --- | --- | --- |
| The record expires | A segment's `COPY`s pass to a lasting segment first, without user, time or SQL, until a purge sees each gone. One key holds 10,000. | A bounded list for each table, where overflow means "not clean". It would never be clean again, and needs its own backup, restore and masking. |
| The job goes | The `COPY`'s commit has a second, hidden record, with the keys of its origins. | A new column in `system.audit` |
| The volume is away | That record has the mount point, and the inode of the `outputs` folder. Some worker must see the same. | A marker file in `outputs`. It litters users' folders, and a `COPY` to the bare mount point would write one too. |

A replaced volume can never be seen again, so an empty folder at the output's path is the operator's word that it has gone. For a `COPY`
of 0.5.0, which recorded no volume, the `outputs` folder must be a mount point or hold something. A restore into a new cluster still
knows no `COPY` since its backup.

## What it costs

An upload of 0.4.0 or earlier is named if its record has expired, or if a query once made a table of that name. It must be uploaded again.
Audit records that no purge has cleaned yet lose the columns of any name that a query has ever made. An output that was written again
under 0.4.0 is named until it is moved.

**Tests:** `tests/purge/test_outputs.py`, `test_after_restores.py` and `test_traces.py`, and `tests/repair/test_restored_purges.py`.
