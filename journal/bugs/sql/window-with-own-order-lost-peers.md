# A window call with its own ORDER BY lost its peers

**Found by:** An independent test of the core, against DuckDB.

**How it showed:** Over lookups or stages, `first_value(k ORDER BY w DESC) OVER (ORDER BY k // 2)` gave 0 for 1. So did
`row_number`, `lag`, `lead` and `ntile` with an order of their own.

**Cause:** `sql/ties.py` broke ties with more sort keys in the window. Such a call looks at its whole frame, and the keys
took a row's peers out of a `RANGE` frame.

**Fix:** Unless the frame is by `ROWS`, the keys go to the call's own order, after the window's. The frame stays as written.

**Test:** `test_a_window_call_with_its_own_order_sees_its_peers` and
`test_rows_that_tie_in_a_calls_own_order_go_by_the_windows_and_then_their_values`, in `tests/sql/test_small_rows.py`.
