# A view over Postgres lost its early answer and its pruning

**Found by** an independent test of the rewriting of views, against the code before it. `avg(q)` through a view with `price / 100`
or `clicks::numeric` waited for every row.

**Cause.** So that a widened column is not rounded, a view has `clicks + CAST(0 AS DECIMAL(19, 0))`. A plan spells that constant
as a quoted text, which had no bounds.

**Fix.** A quoted whole number that is cast to a decimal with no places has that number's span.

**Test.** `test_such_a_view_is_still_bounded_by_its_tables_summaries`.
