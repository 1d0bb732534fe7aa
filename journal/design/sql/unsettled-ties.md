# Ties that two uses of one query settled differently

**The problem.** Two wrong answers were left in 0.3.0, each shown by a test that was expected to fail.

- A `PIVOT` with no list of values reads its rows twice: once for the values and once for the cells. Over a top N that a window
  picked, one reading broke the ties by keys and the other by values. The answer had columns for rows that were not in it.
- A window in a `QUALIFY` has its ties broken by naming every column of the `FROM`. Where a join repeated a name, that did not bind,
  and the sort key was dropped in silence.

**Options for the `PIVOT`.**

| Option | Result |
| --- | --- |
| Refuse any `PIVOT` with no list over a window. | It passes the test. But it also refuses a window with a unique order, which the manual of 0.3.0 tells users to write. |
| Break the window's ties in place. | Tried before 0.3.0: a plan cannot hold a whole row as a sort key. |
| Make the window's own query a stage. | Rejected before 0.3.0, as all its groups would have to fit in a lookup. |
| Make the whole subquery under the `PIVOT` a stage. | Chosen. The filter on the row number is inside that stage, so only the top N leaves the workers. Both readings use that one result. |

The earlier reasoning went wrong by sharing the innermost query and not the outermost. The cost of the choice: a `PIVOT` over an
unfiltered `lag` of very many groups now needs them to fit in a stage's result, and fails by name if they do not.

**The `QUALIFY`.** A repeated name is now written once for each table that has it. If that still does not bind, as for a subquery with no
alias, the query is refused with what to write. Before, any failure to bind was taken for a correlated subquery.

**Tests.** `test_a_top_has_the_same_rows_where_a_pivot_finds_its_values` and `test_ties_in_a_qualify_over_a_join_that_repeats_a_name`, in
`tests/sql/test_copies.py`. Five of their cases fail on 0.3.0.
