# A sum of floats that had a subquery of the groups was null

**Found by** an independent test of the fixes of float sums.

**How it showed.** `WITH c AS (SELECT k, sum(x) s FROM t GROUP BY k) SELECT avg(abs(s - (SELECT avg(s) FROM c))) FROM c` was
null, and others of that shape were 0 or lost rows. No release had this.

**Cause.** While the outer query is rewritten, an empty one stands in for the groups. An exact sum copies its argument, and
only the original stand-in was replaced. The differential test puts no subquery of the groups inside an aggregate.

**Fix.** The stand-in is marked, and every copy is replaced.

**Test.** The cases of `tests/sql/nested.sql` with "has a subquery" in their names.
