# A negative number passed for a false condition

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** Under `HAVING sum(x)`, a ready answer lacked the groups whose sum is negative. `if(sum(x), a, b)` had
the bounds of the wrong branch.

**Cause.** A condition's range was read as a truth between 0 and 1.

**Fix.** Every condition goes through `logic.truth_of`, for which any number but zero is true.

**Test.** `tests/estimate/test_expressions.py`.
