# `foresum cluster drain` exited with 0 after a failed drain

Found by an independent test of the operator's tools.

**How it showed.** The worker gave up or crashed, the command succeeded, and the disk was retired.

**Cause.** It only waited for the worker to leave the pool.

**Fix.** The ledger records that a drain was asked of that process, and the worker's last call says how it ended. The command
exits with 3 unless that is a proof. `jobs cancel` had the same fault when it came too late, and now exits with 1.

**Test.** `tests/repair/test_drain_command.py`.
