# An overload outlasted its cause

- **Found by.** The project's own runs on 560 machines.
- **How it showed.** Jobs were still slow 30 s after a flood had stopped. The test's limits had been widened to match.
- **Cause.** Throughout a flood, each queue was kept 10 s long, and refused clients' retries kept it so afterwards.
- **Fix.** A queue that is refusing keeps to 2 s while new jobs, not counting retries, come at over 1.5 times its pace.
  The earlier limits are back in the test. The cost: during a flood, jobs that would have waited 2 to 10 s are refused.
  It has not been run again on hundreds of machines.
- **Test.** The tests of overload in `tests/durability/test_admission.py`.
