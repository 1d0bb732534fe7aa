# JDBC's dates failed in a list

**Found by** an independent test of the clients.

**How it showed.** `day IN (?, ?)` with `setDate` failed with a conversion error. `day = ?` worked.

**Cause.** To learn whether text may stand in a list, the query is compiled with `greatest` in the list's place. That kept the
date's other reading as text too, so neither fitted.

**Fix.** That reading is also tried as a `TIMESTAMPTZ`.

**Test.** `test_dates_with_offsets_may_be_listed` in `tests/postgres/test_values.py`.
