# A worker cut off from its peers failed jobs and stalled builds

- **Found by.** An independent test of the core under network faults.
- **How it showed.** With one worker of four able to reach only the coordinator, `count(DISTINCT k)` failed after a
  minute or two, and a new table was never built.
- **Cause.** Whatever a reducer or a pack's writer could not fetch was dropped, healthy workers' parts too, and was then
  dealt to the same workers again.
- **Fix.** `planner/bars.py` decides which end of a failed fetch is to blame. For a while that worker gets only what no
  other can do. A failure now names the holders that did not answer, apart from the runs that are gone, which changes
  the protocol between workers and planners. The state of chunks that only a barred worker has is waited for.
- **Test.** The tests of cuts in `tests/planner/test_reduction.py`, and `tests/samples/test_cut_off.py`.
