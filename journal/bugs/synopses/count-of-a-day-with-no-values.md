# A count over a day with no values was that day's number of rows

**Found by** two independent tests: one of answers on the paths that were new in 0.6.0, and one of the code of large pools.

**How it showed.** With default settings and no fault, once a table had earned a sharded rollup: 760 conversions on a day that
had none. Sums and means were 0 for null, and a top N picked other groups. The newest day is often a span of its own, so asking
about today was enough.

**Cause.** A span lists the totals that are zero in all its rows, and a read left out those that all its spans listed. That
included `n{j}`, a sparse measure's count. But an absent `n{j}` means "no row is null", so the reader added up `_rows`.

**Fix.** `stand_in` in `fold/state.py` is the one statement of what an absent column equals. A read leaves out only columns that
are zero when absent. Stored spans are unchanged. `ANSWERS_EDITION` is 8, so nothing that 0.6.0 kept is reused or resumed.

**Why 30,500 random queries missed it.** The tables with nulls by file were too small to get sharded rollups. The logs that got
them drew each value at random, so every day looked alike. See [uneven logs](../../design/synopses/uneven-logs.md).

**Tests.** `test_days_in_which_a_measure_has_one_value_keep_their_bits` in `tests/rollups/test_sharded.py`, and
`test_a_sharded_rollup_of_an_uneven_log_gives_duckdbs_answer` in `tests/differential/test_forced.py`. Both fail on 0.6.0.
