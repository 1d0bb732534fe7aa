# An array of no stated type matched no row

**Found by** an independent test of the clients.

**How it showed.** `day <> ALL($1)` deleted the rows to keep, as each date had an offset.

**Cause.** Its items' type came from their spelling, and the column was widened to that.

**Fix.** It comes from the operand that is sought in it, or from its cast. An array that is compared with a quoted one is refused.

**Test.** `test_each_takes_the_type_of_its_other_operand` in `tests/writes/test_untyped.py`.
