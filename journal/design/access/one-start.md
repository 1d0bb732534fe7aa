# One start for all jobs

## The problem

A job past its group's limits was recorded without being compiled, and was later adopted like an orphan. A review found six
bugs in that one difference, among them a leak. Under default settings it is any user's 33rd job, so no ordinary test met it.

## Options

| Option | What it mends | What it leaves |
| --- | --- | --- |
| Commit `reads` and `route` at the first start, as a trial patch of 20 lines did | Grants, and the route | The audit record is written at submit, so it would need a second. A hidden column fails the job, and is not a recorded refusal. Colleagues are denied while it waits. A job that needs its table's rows moves to a newer version. |
| Start the job as usual, and stop it at once | All of those | Its tasks are already sent, so a line would load the pool. |
| **Compile it at submit, and only not run it** | All of those | It is compiled twice. |

The last was chosen without timing the others, as they leave bugs. `Ownership.begin` is now the only way to record a job, and
`Start.only_compiles` is the only difference. The second compile usually finds its plan in the cache. A flood of queued jobs is
bounded as any other is, by each user's turn to compile and by `running_jobs_per_user`.

A job that an earlier release queued, or that is now to write files, has no route. Its owner compiles it, records that, and
lets it be adopted again. My first version did so for any job without a route. The stand-in planners of the tests give none, so
their epochs moved. Only a job that has moved can lack one.

## Reuse in the line

A job whose exact answer is there takes no place, so it does not wait. Another looks for a leader again at its turn. Two that
come due together could then follow each other for ever, so a running leader must have been recorded first.

## How it is checked

With `FORESUM_QUEUE_EVERY_JOB` set, every job passes through the line. `tests/access/test_all_queued.py` runs a share of the
tests that way, and `faults run --lines` keeps a line full under faults.
