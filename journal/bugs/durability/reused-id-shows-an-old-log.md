# Whoever took a deleted job's id read that job's log

**Found by** an independent test of access and purges.

**How it showed.** The log had values that the private job's errors had quoted.

**Cause.** Planners remember ended jobs by id alone.

**Fix.** A planner's story says when its job was submitted, and is believed only if that matches.

**Test.** `tests/durability/test_reused_ids.py`.
