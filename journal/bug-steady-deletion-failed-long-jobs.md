# Steady deletion failed long jobs, and a move voids earlier bounds

**Found by** a reading of the known issues, and shown by an independent test.

**It showed** on a table that lost its oldest file twice a second. A job of half a minute started again ten times, and failed.

**Cause.** A job scanned by rank and then by path, so there was always an old file that it had yet to read.

**Fix.** From its second move a job scans the oldest files first. A file that is counted may go, so the job wins once
it has read the first few. It may move 100 times. On a machine with more work than cores that case now ended exact,
after 82 moves: each start has to reach the oldest file within half a second.

**What stays.** If files go faster than any scan, no version can be read whole. And the rows that a moved job's earlier
bounds rested on are gone, so its exact answer can lie outside them and they cannot be recomputed. To finish on the
old version would take a copy of every file for as long as any job runs. Merged runs cannot give up a chunk, so the
work cannot be carried over either. Moves are now rarer, as only the table that lost a needed file moves.

**Tests.** `test_a_job_that_keeps_losing_files_scans_the_oldest_first` and, expected to fail,
`test_a_job_moves_however_often_it_loses_a_file` and
`test_the_exact_answer_of_a_job_that_moved_lies_within_its_earlier_bounds`, in `tests/tables/test_losses.py`.
