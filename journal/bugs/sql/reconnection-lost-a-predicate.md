# A LEFT JOIN failed on a table with a folder for each day

**Found by** an independent review of the design.

**It showed** as "Scalar Function with name _f0_filter does not exist".

**Cause.** A confined DuckDB fixes its folders for good, so a file in a new one takes a new connection. That lacked the
function which the task had registered.

**Fix.** The engine records what a task has asked of its session, and gives all of it to each new connection, whatever
caused that.

**Cost.** None.

**Tests.** `tests/test_engine.py`.
