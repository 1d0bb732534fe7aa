# A join to a large lookup's totals was refused while compiling

**Found by** an independent test of the sizes at which the route changes.

**It showed** as "the query took over the limit of 20 s while compiling", with a lookup of 9 million rows.

**Cause.** Compiling ran the joined subquery once for each column's range, and once for the fanout.

**Fix.** One query finds all the ranges, and there is a budget of rows, past which both are left unknown. Each scan then
ran the subquery, which took over 130 s in all. So such a query runs as fragments, which work it out once and hash it.

**Cost.** Those queries seldom have an early answer.

**Tests.** `tests/sql/test_fanout.py` and `tests/e2e/test_ending.py`.
