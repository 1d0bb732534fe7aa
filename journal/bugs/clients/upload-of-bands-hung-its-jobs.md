# A job on an uploaded `pd.cut` column ran for ever

**Found by** an independent test of the operator's tools.

**How it showed.** The job never ended, gave no message, and held up its user's next one.

**Cause.** A dictionary of structs meets an assertion in DuckDB, which then refuses all queries with `FATAL Error`. That
was taken for a fault of the machine, which is waited out.

**Fix.** An upload's dictionaries of nested values are decoded, at any depth. `FATAL Error` counts as a crash, so a job
is tried a few times and then fails with the cause.

**Tests.** The last two of `tests/client/test_frames.py`, and
`test_an_engine_that_a_query_breaks_is_no_fault_of_the_machine` in `tests/executors/test_quoted_errors.py`.
