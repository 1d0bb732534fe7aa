# A job that copied another never said why it waited

- **Found by.** An independent test of the core under faults.
- **How it showed.** The first job said `waiting for one of b`, and a second that shared its answer said nothing.
- **Cause.** Only snapshots and endings were copied.
- **Fix.** Messages are copied too.
- **Test.** `test_a_follower_says_what_its_leader_waits_for`.
