# A deleted file hung or failed a join on shards

**Found by** an independent test of jobs under faults.

**It showed** as a retry every 5 s after a worker was lost, and as a failed job when two files of the smaller table
went.

**Cause.** A file counted as lost only once all of a shard's holders had failed at it, the dead one included. And a task
over two tables' shards laid the loss on the first table.

**Fix.** A holder that finds a file changed counts as lacking the shard. When none is left, the job reads files, and a
task of files says which table has lost which.

**Cost.** Such a job reads files until it meets the lost one, and only then moves to the new version.

**Tests.** `tests/exchange/test_shards.py`.
