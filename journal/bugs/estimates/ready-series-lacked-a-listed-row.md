# A ready series lacked a listed row, or its last day

**Found by:** An independent test of early answers.

**How it showed:** `FROM by_site WHERE site_id IN (0, 3)`, on a view that aggregates, was ready without the rare site 0. No row
was in doubt. So was `= ANY(?)` in a sliced query, and a list above a join or union of two stages.

**Cause:** Leaves and slices each had a rule for what a series is, and stages had none. The first saw only the filter below the
aggregation. The second did not see a list that the binder had made a join.

**Fix:** One rule on the bound tree, `plan/series.py`, for all three. It follows values through projections, CTEs, unions, casts,
tuples, negations, subqueries and equalities, wherever the condition stands.

**Cost:** These queries are ready later. Only a plain list beside the `GROUP BY` narrows the groups that may be missing. With any
other, the job waits until it has seen every group that the summaries allow, which is often when it is exact.

**Test:** `tests/estimate/test_rows.py`, "listed sites", "each day" and the test of stages. `tests/e2e/test_ready_rows.py`.
