# A simulated schedule took other steps in another process

**Found by** an independent review of the checks, for shards with cells, and by a comparison of traces, for repairs.

**It showed** as other traces under another `PYTHONHASHSEED`. Schedules of repair also changed with the machine's speed.
So each run of the tests played other schedules, and a failure could not be repeated.

**Cause.** A planner weighed shards' holders in the order of a set, and a build took leave of its workers in that of
another. A round of repair rests in proportion to its CPU time, which the simulation had left real. So was a build's id.

**Fix.** Both orders are fixed, and the simulation gives the id and the CPU time. A trace prints sets in order.

**Cost.** None.

**Test.** `test_a_seed_gives_one_trace_whatever_the_hash_order`, in `tests/simulation/test_schedules.py`. It now also
fails on a broken schedule, since schedules that all fail at their first step have equal traces too.
