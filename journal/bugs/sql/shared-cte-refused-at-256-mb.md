# One worker was refused rows that 0.4.0 let it have

**Found by:** An independent test of the fixes to plans.

**How it showed:** A self-join of a CTE that numbers 3 million rows failed at 256 MB, where the limit is 2 GB.

**Cause:** A lone task's limit was lowered so that a wrong guess is planned again early. The second plan had the
lower limit too, and a shared CTE is read whole in any plan.

**Fix:** The second plan's lone tasks have the whole limit, and it runs even if it is otherwise the first again.

**Cost:** Such a job gives up its first attempt after 256 MB.

**Test:** `tests/e2e/test_ending.py`: `test_one_worker_may_read_a_shared_cte_...`.
