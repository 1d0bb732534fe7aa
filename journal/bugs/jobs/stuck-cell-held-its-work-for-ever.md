# A cell whose members were stuck held its work for ever

**Found by** an independent test of the code of large pools, which froze the executors of two of a cell's three members.

**How it showed.** Jobs hung with no message, though every shard had a sound copy. The members still sent heartbeats.

**Cause.** A cell judged a read late only once half its members had answered, and the planner gave the cell no due time until it had
reported. A scan through a cell never had one. And jobs that wait for a stuck cell soon are a crowd, in which nothing was duplicated
until nine tenths of a job's shards were in.

**Fix.** Every piece of a cell's work has a due time: twice its prediction and `cells.stuck`, 8 s. A cell then reports the shards that
it has, or that it has none, and again at growing gaps. That matters because a sound but slow member's shard may have its other copy on
a stuck one. In a crowd, a cell that is overdue by as much again is helped whatever it owes. A due time at the planner alone would have
duplicated the sound members' finished shards too, some of them onto the stuck ones.

**Test.** `test_a_cell_whose_members_are_all_stuck_costs_only_time` in `tests/planner/test_cells.py`, for scans and shards, alone and
in a crowd.
