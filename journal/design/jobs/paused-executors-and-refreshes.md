# Do paused executors stall a table's refreshes?

**Found by:** A reading of the worker's queue, as a lead.

**Tried:** Twice, on real processes, both idle executors of one of two workers were stopped with `SIGSTOP`. Each worker
then got a new file of a `workers:` table. The refresh and a count took 4 s together, and the count was right.

**Left:** It did not show, and nothing was changed. An executor that is stopped in the middle of such a call was not tried.
By reading, `CHORE_SECONDS` ends that call after two minutes.
