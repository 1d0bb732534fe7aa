# A division that a file's nulls spare in DuckDB fails in a window (open)

**Found by:** A reading, and then a trial on a cluster.

**How it showed:** In one file `x` is always null, and only there is `b` ever 0. DuckDB answers `x + a // b`, as it skips an
operand where the other is null for a whole vector. One value of `x` in that file makes it fail.

**What holds:** An aggregate that fails on shards goes on to the files, and answers as DuckDB does. A window or a join has the same
outcome with shards as without, since [only the files can fail it](fragments-failed-on-shards.md).

**Not fixed:** That outcome is the error, as the files' rows are mixed before the value is computed. DuckDB's own outcome turns on how rows are
filed, which no operator after an exchange can know. To skip the division for each null `x` would answer many queries that DuckDB fails.

**Test:** The last three of `tests/e2e/test_shard_jobs.py`. One is an expected failure.
