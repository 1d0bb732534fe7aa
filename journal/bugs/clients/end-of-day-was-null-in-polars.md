# `TIME '24:00'` was null in Polars

**Found by** an independent test of the clients, as a lead.

**How it showed.** `to_polars()` gave null, also in lists and structs. `to_pandas()` refused it.

**Cause.** Polars has no such time, and drops it without a word.

**Fix.** It is refused with its column's name, as other values that Polars lacks are.

**Test.** `test_the_end_of_a_day_is_refused_for_polars_by_name` in `tests/client/test_values.py`.
