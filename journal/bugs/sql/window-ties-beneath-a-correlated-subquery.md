# A window's ties did not go by the keys beneath a correlated subquery

**Found by** the nested differential test, in one of 30,000 queries.

**How it showed.** `lag` or `first_value` over groups that tie took another of the tied rows than the manual says, if the outer
query had a correlated subquery.

**Cause.** Such a query runs whole over the groups, and that path did not add the keys to a window's order.

**Fix.** It adds them, as the other paths do.

**Test.** The case "a window's ties beneath a correlated subquery go by the keys" in `tests/sql/nested.sql`.

An independent check found that this failed a window's sum of a subquery, whose type could not be found. Such a sum is now left as it
was (the cases of running sums in that file).
