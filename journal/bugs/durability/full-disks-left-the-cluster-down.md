# Full disks cost a log, and left the cluster down

**Found by** a test that fills two coordinators' disks in turn, and then makes room.

**How it showed.** The first coordinator deleted its etcd log and tried to join afresh. Once there was room, it and the second
waited "for the members with the longest logs" until all three were restarted. It showed in about two runs of three.

**Cause,** from `wal/wal.go`, `wal/repair.go` and `etcdserver/storage.go` of etcd 3.4.23, and the logs of a run that failed:

1. At each start, etcd cuts its last log file at the last record, and reserves the 64 MB again. On a full disk another writer may
   take that room in between. This is the race. The log then has no reserve, and a later append is cut short.
2. Before etcd cuts off a torn tail, it copies the whole file to `NAME.broken`. That fails on a full disk.
3. etcd logs the cause, "no space left", as a warning, which our log level hides. Its last words are `failed to repair WAL` and
   `unexpected EOF`, and the supervisor took both for damage.
4. A damaged log counts as empty and is never tried again. With two such logs, no majority could start.

**Fix.** `Repair` runs only after the whole log has been read without fault up to a torn record, so it fails for want of a write.
Its failure is now a refusal, which keeps the log and is tried again twice a second.

Other failures hide a full disk in the same way. A mapped page with no block behind it is only "unexpected fault address". So
`process.Blame` believes any claim of damage only when two runs in a row make it, and the disk had 64 MB free after each.

| Option | Verdict |
| --- | --- |
| Log etcd's warnings, and look for "no space left" | Not tried. Warnings about peers also say "unexpected EOF", and a crash gives no cause at any level. |
| Cut the torn tail ourselves, which needs no room | Not built. A member on a full disk can do no work anyway, and a wrong cut would lose a write. |
| Only check for room | It leaves a race: room may be made between the crash and the check. The second run closes it. |
| Let damaged logs start when no majority is sound | Rejected. "Damaged" includes an old disk, which must not form a quorum with a lagging one. |

**Cost.** A member that really is damaged starts etcd once more, half a second later, before it joins afresh. On a disk with under
64 MB free it waits for room.

**Tests.** `tests/ledger/test_full_disks.py` tears the tail and points `NAME.broken` at `/dev/full`, so the real etcd meets the
fault every time.
The test that found it then passed seven runs of seven. The logs of two were kept: five of their six
coordinators met `failed to repair WAL`, and none joined afresh.
