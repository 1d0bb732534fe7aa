# Absent workers and replicas broke two promises

**Found by** the fault harness, with 40 faults of eight kinds over 524 jobs on four workers (seed 1). No answer was wrong for its chunks.

**`checked` claimed too much, five times.** An absent worker no longer makes a table stale. That was done by leaving it out of the time
up to which the files are checked, and users are told that same time. So a snapshot claimed every change up to 8 s after one that it lacked, on
a paused worker's disk. There are now two times. Staleness goes by the connected holders, and `checked` by all of them. A coordinator that has
never seen the absent worker gives the time at which the table was added. To give no time was rejected, as a snapshot must say either that or that it is stale.

**A job forgot 24 scanned chunks, once.** A job pins a version, and a version names the holders. When all of a chunk's holders were away, the job moved to
the version that named its replica, and a move started the count again. If both versions have the same chunks, columns and summaries, the job
now goes on from its last snapshot. It still starts again if the table has also gained or lost a file. The lasting cure is to keep holders out of versions.

**Tests.** `test_an_absent_workers_disk_is_not_said_to_have_been_checked` and `test_a_job_that_moves_to_a_replica_keeps_what_it_has_counted`,
in `tests/repair/test_files.py`.
Both fail without their fixes. The first passed without it as first written, since
a connected worker that had not been looked at again held the time back too.

**Afterwards.** The same command and seed gave 40 faults over 580 jobs, and no promise broke.
