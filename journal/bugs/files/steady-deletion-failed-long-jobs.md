# Steady deletion failed long jobs, and a move voids earlier bounds

**Found by** a reading of the known issues, and shown by an independent test.

**It showed** on a table that lost its oldest file twice a second. A job of half a minute started again ten times, and failed.

**Cause.** A job scanned by rank and then by path, so there was always an old file that it had yet to read.

**Fix.** From its second move a job scans the oldest files first. A file that is counted may go, so the job wins once
it has read the first few. On a machine with more work than cores that case now ended exact,
after 82 moves: each start has to reach the oldest file within half a second.

A job that still loses the race now outlasts the deletion. From its 100th move it waits up to 30 s each time for 3 s with
no loss, and it may move 1,000 times. That is over seven hours of unbroken deletion on a local disk. In S3, where a gap
between listings looks like a lull, it is at least 45 minutes.

**Why the rest cannot be closed.** An exact answer needs every byte of one version. If each version loses a file before
a scan can reach it, there is no such answer, and the job must either fail or never end. A worker could keep a local
file by holding it open, but not an object or another machine's file, and that would keep deleted data on the disk.

Nor can a moved job keep to its earlier bounds. They were of rows that are gone, and the new version's answer may be
anything: delete all but one file, and a count falls below what had already been counted. The choices are an answer
outside those bounds, which is marked by `moves`, or no answer. To finish on the old version would take a copy of every
file for as long as any job runs. Merged runs cannot give up a chunk, so the work cannot be carried over either.

**Tests.** `test_a_job_that_keeps_losing_files_scans_the_oldest_first`,
`test_a_job_that_cannot_keep_ahead_of_a_deletion_waits_for_its_end` and, expected to fail,
`test_a_job_moves_however_often_it_loses_a_file` and
`test_the_exact_answer_of_a_job_that_moved_lies_within_its_earlier_bounds`, in `tests/tables/test_losses.py`.
