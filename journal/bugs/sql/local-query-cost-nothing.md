# A query that ran on a coordinator cost nothing

- **Found by.** Giving `max_cost` to a join whose tables were all small enough to be lookups.
- **How it showed.** The job reported a cost of 0 however long it ran, and `max_cost` never stopped it. The last step of a job
  of several stages was free in the same way.
- **Cause.** Only workers had a meter.
- **Fix.** The planner's queue of calls reads the CPU of that step's executor every 50 ms. The time is priced as an unthrottled
  worker's, is billed each second and when the step is cut short, and stops the job when its money is gone. The step may always
  spend 1% of `max_cost`, so stages that ran a little over are not paid for in vain.
- **Not chosen.** To charge the call's CPU once it ends would have left out a step that is cancelled. To price compiling too would
  make a job's cost depend on which executor's caches were warm.
- **Test.** `tests/stages/test_last_step.py`.
