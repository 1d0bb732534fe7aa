# `true OR NULL` gave bounds of no width

**Found by** an independent test of shortcuts and error bounds.

**How it showed.** `CASE WHEN true OR NULL THEN sum(x) ELSE 0 END` was an estimate whose bounds equalled it.

**Cause.** `OR` gave the limits of true and the value of null, so `CASE` took its bounds from one branch, and whether it
was settled from the other.

**Fix.** `AND`, `OR` and `NOT` follow three-valued logic, and `CASE` takes all from the branches that its bounds allow.

**Test.** `tests/estimate/test_expressions.py`.
