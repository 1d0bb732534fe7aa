# A stated type changed text that did not fit it

Found by an independent test of the clients.

**How it showed.** A `TIME` lost its offset or its PM, `1_2` in Parquet or a folder was 12, and 0.5 was true.

**Cause.** Only CSV's numbers and timestamps were held to a pattern. The rest went through DuckDB's cast.

**Fix.** One pattern for each type, in CSV, Parquet at any depth, and folders.

**Test.** `tests/tables/test_stated_text.py`.
