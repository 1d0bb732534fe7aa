# A NaN parameter failed with `XX000`

**Found by** an independent test of clients.

**How it showed.** Beside an operator or in `round`.

**Cause.** DuckDB writes `NAN` in a plan, which is not JSON.

**Fix.** It is respelled before the plan is read.

**Test.** `tests/postgres/test_meaning.py`.
