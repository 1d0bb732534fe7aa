# A member that returns with an old or empty disk

**Problem.** Raft assumes that a member never forgets. `experiments/durability/durability_bad_disks.py 3 6 3
plain` rolls one member's disk back while a second lags, and starts all three in random order with
no supervision. Acknowledged writes were lost in three of five rounds, 354 of 922 in all. In the
sixth round the cluster did not come back within two minutes.

**Choice.** With a quorum elsewhere, commit a barrier through it before starting. With none, hear
from every supervisor, and let exactly a majority start, the best log among them.

| Members | Rounds | Acknowledged | Lost | Blobs lost |
| --- | --- | --- | --- | --- |
| 3, supervised | 25 | 7,782 | 0 | 0 |
| 5, supervised | 15 | 5,630 | 0 | 0 |
| 3, plain | 5 | 922 | 354 | 0 |

Supervised rounds are harsher: they also empty disks, and half kill supervisors again during
recovery. An earlier build lost none of 10,537 and 11,916 on the same seeds. These kill processes,
so they do not drop unsynced writes as a real power cut would.

## "The best majority" is not enough

If a lagging member is still running, starting the best two of three makes three voters, and the
two worse ones can elect each other before the best is up. So running members count towards the
majority, and only the remaining seats are filled. `tests/ledger/test_standing.py` checks that in
every order of starting, for three and five members.

## Learning how long a stopped member's log is

| Way | Verdict |
| --- | --- |
| The status API | A member that is started in order to be asked can also vote. |
| `--force-new-cluster` on a copy | As I understand it, it drops entries not yet known to be committed, which may have been acknowledged. Not tried. |
| The line that raft logs at its start | It needs a start too, and is no more of an interface than the files. Not tried. |
| Reading the write-ahead log | Chosen: 75 lines, no process, and a test holds it against the status API. |

So I found no public way. The framing and record fields match `server/storage/wal/encoder.go` and
`walpb/record.proto` in etcd's newer source, and the flags are in `server/etcdmain/help.go`. No
binary newer than 3.4 could be installed here, so none was run. A log that cannot be read counts as
none, which stops a start without a quorum and loses nothing. A torn last entry would overstate a
log, so its CRC is checked.

## Rejoining

etcd's strict reconfiguration check refused a new learner for 5 s after any peer reconnected. It is
off: the only member ever removed is a stopped one, by its own supervisor, or an abandoned learner.
The test that replaces all three coordinators in turn went from 14.0 s to 8.2 s, and one of five
can rejoin while another is down.

## Whole clusters

Eight clients ran jobs for three minutes on three coordinators, and again on five. Meanwhile a
minority was killed, paused, emptied or had a child killed, or every node was killed, with or
without a minority emptied. Over 65 faults, all 5,624 jobs gave the fault-free answer, no client
saw an error, and every snapshot that a client had seen read back the same at the end.
