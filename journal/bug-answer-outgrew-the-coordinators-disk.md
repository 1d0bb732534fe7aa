# An answer that outgrows the coordinator's disk is tried for ever

- **Found by.** An independent test of the fixes to admission and to machines' faults.
- **How it showed.** The job said `trying again: cannot store on a majority` without end, and kept its pages, so that
  other large answers waited too.
- **Cause.** A full disk counts as a machine's fault, which is waited out. Nothing asks whether the job's own pages
  filled it.
- **Fix.** None yet, for lack of time. Cancelling the job ends the tries.
- **Test.** `tests/planner/test_large_answers.py`, which is expected to fail.
