# A sliding entropy of intervals stopped being DuckDB's

**Found by:** An independent comparison of generated windows before and after [the running totals](window-sorted-every-frame.md).

**How it showed:** A frame that held `1 day` and `24:00:00` had a lower entropy over files than over an upload, or in DuckDB.

**Cause:** The totals count each value in a partition of its own, which takes the two for one. DuckDB's `entropy` does not.

**Fix:** Intervals are read off the frame's histogram, as before.

**Test:** `test_a_sliding_entropy_tells_equal_intervals_apart_as_duckdb_does`, in `tests/sql/test_routes.py`.
