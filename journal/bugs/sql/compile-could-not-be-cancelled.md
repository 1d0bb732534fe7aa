# A compile could not be cancelled

**Found by:** A reading of every retry and wait in the code.

**How it showed:** A statement that was cancelled while it compiled kept an executor for its whole 20 s of CPU.

**Cause:** A submit is never cut short, as it may write. A planner's other calls ignored their withdrawal.

**Fix:** While a submit only parses or compiles, it asks each second whether its client still waits, and ends if not. A
planner's calls that write nothing can be withdrawn, which ends their executors' work.

**Cost:** One more task on the coordinator's loop for each parse and each start of a job.

**Test:** `test_a_compile_ends_with_its_statement`, in `tests/e2e/test_costly_inputs.py`.
