# A planner's call that was only late was put off for as long as long ones ran

**Found by** a full run of the tests on a busy machine, where `test_endless_calls_leave_room_for_quick_ones...` timed out. A review of the fault checks traced it.

**Cause.** When no executor was left, the queue ended the newest call that had lasted for `slow_call`, by the clock. A quick call that was waiting for a core looked just so. Once put off, it
could start again only when the long calls left room.

**Fix.** Only CPU makes a call slow. One that has not had that CPU keeps its place for twenty times as long, goes after every slow one, and the oldest goes first. If it is put off, it may
take the place of another in its turn.

**Cost.** If all of a planner's executors, or all four of one user's, are stalled without using CPU, a new call waits 20 s and not 1 s.

**Tests.** The last two in `tests/planner/test_calls.py`. The test that failed is unchanged.
