# An early top N of very many groups had bounds of no width on the wrong rows

**Found by:** An independent test of the core, on real processes.

**How it showed:** A table had 300,000 users, shards, and some new files. The first snapshot of
`SELECT max(ms) FROM t GROUP BY user_id ORDER BY 1 DESC LIMIT 5` gave `low = high = 3255`, where the exact answer is 4402.
With `user_id` shown, no row was `in_doubt`, and all five then left.

**Cause:** Past 100,000 scanned groups, both estimators keep the 10,000 largest. The choice of rows took those for all the
groups that were seen. It allowed for an unseen group, but that has no scanned rows, and so its bounds say nothing of a
group that was dropped. The verdict was only marked as not ready afterwards.

**Fix:** The tally knows how many groups were left out. Under a `LIMIT` or an `OFFSET`, `choose` then puts every row in
doubt, with a rival that it cannot list. The existing rules do the rest: a row that does not show its keys gets open
bounds, and so does a composed row that may outlast it. A `HAVING` alone judges each group by itself, and a plan with a
window keeps all its groups.

The other limits on groups were read for the same mistake, and need no change:

| Limit | Why the bounds hold |
| --- | --- |
| A digest's 3,000 groups | What it cut widens every group's bounds, an unseen one's too. |
| A shortlist | Bounds that hold for all groups at once ruled the others out. |
| A probe's, a slice's or a read of extremes' groups | Past the limit, none of the result is used. |
| The 10,000 rows shown | They are picked after the cut, and `omitted` tells a composed answer. |

| Option that lost | Why |
| --- | --- |
| Mend the finished verdict | It would repeat the rule for rows without keys, on cells and not on ranges. |
| Keep the groups that lead the query's order | The rows would be better guesses, but no surer, so the rule is needed anyway. |

**Cost:** Such a snapshot's rows are all in doubt, even those that will stay. It was never ready.

**Test:** `tests/estimate/test_many_groups.py`.
