# Totals of a small written table could not be plotted

**Found by** an independent test that worked for a week as an analytics engineer would.

**How it showed.** `plot()` said that `sum(spend)` was no number from an aggregate. The answer also lacked `spend_low` and `spend_high`,
so its columns changed when the table outgrew a lookup.

**Cause.** A query of only lookups has no stage, and its measures were filled in only after its stages had been planned.

**Fix.** It has the measures that the compiler found.

**Test.** `test_totals_of_a_small_written_table_are_measures` in `tests/writes/test_clients.py`.
