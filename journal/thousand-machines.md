# 1,000 machines

**The question.** Does a job's cost stay level as the pool and the table grow tenfold? On 100 machines, two jobs a second had a p95 to ready
of 0.7 s. One machine can run a few hundred workers over tiny chunks, and the simulation 3,000 with no data. Neither has 30 billion rows, 2,000 real links,
or a build whose exchange crosses 1,000 disks.

**Before it,** 20 machines answer a smaller one: do the run's scripts work unattended, and can the compiled loops be carried to new machines?
There is machine time for one large run only, so a fault in a script would cost the answer.

**1,000 could not be had.** The provider refused any cluster of over 500 machines. So the run has 500, of which 496 are workers, and 10,000 chunks,
which keeps 20 chunks to a machine. It answers the question for fivefold, and not tenfold.
