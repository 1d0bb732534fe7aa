# DuckDB read some partitions as other values

**Found by** a check of what DuckDB reads from 75 partitioned outputs, and then from 68,000 random texts as folders.

**How it showed.** The texts `0x0_1` and `0x00000000000000001` came back as 1, a long `-000…7` as -7, and `0000-01-01` as a
date before Christ. An infinite `DOUBLE` came back as a date. `007` was already kept.

**Cause.** The list of what DuckDB takes for a number or a time lacked those, and floats were never escaped.

**Fix.** They get an escape too, after which no random text changed.

**Open.** The value is kept, but not always its type. DuckDB guesses only `BIGINT`, `DATE`, `TIMESTAMP` or text from a name, so
no name can give it a decimal or a boolean, and it prefers the name to a stored column. To refuse such keys was
[tried and undone](partitions-were-refused.md).

**Test.** `test_duckdbs_guess_changes_no_partitions_value` in `tests/unload/test_copy.py`, beside an expected failure.
