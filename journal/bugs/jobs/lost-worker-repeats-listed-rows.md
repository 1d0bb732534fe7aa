# A lost worker gave a row query a wrong exact answer

**Found by:** An independent test of large state under faults.

**How it showed:** `SELECT id, h FROM t` gave 3,999,998 rows with 3,814,606 distinct ids, of 4,000,000, after a worker
was killed in the reduce.

**Cause:** Rows in no order are partitioned by a number that depends on which chunks were scanned together, and on
whether the layout was read. The reduce kept its finished parts, and rescanned rows fell into other parts.

**Fix:** When any chunk of such a listing must be scanned again, its reduce begins again. That costs the parts that were
done. To partition by the rows' values would keep them, but would send all equal rows to one worker.

**Test:** `test_rows_in_no_order_are_never_put_together_from_different_scans` in `tests/planner/test_reduction.py`.
