# The checks of quotients, where they meet other features

**Found by** running ordinary queries on this version, on 0.5.0 and on a real PostgreSQL.

| What went wrong | Cause | Fix |
| --- | --- | --- |
| `floor(s)` of a subquery's or a view's `sum(ns) / 1e9` was 5100000003 for 5100000002. | The total was spared by a look at its direct parent only. | `digits.is_cut` follows every use. A view keeps the check until its reader is known. |
| `100.0 * sum(bytes) / sum(total)` was refused from 90 TB on, though its 15 digits were right. | The check went by the dividend alone. | A quotient of a total passes if it is under 10^7 and nothing cuts it. |
| A running job moved to a version with other types once its view was dropped or replaced. | The move asked the present catalog for the view's dialect. | The job records `rests_on_types`. |
| For a reader with a hidden column, a join failed on another table's column of that name, which told of the hidden one. | Guards were carried into a view by all of its table's columns. | They go by the reader's columns. |
| `dim LEFT JOIN rates`, and `(SELECT q FROM rates WHERE id = dim.id)`, failed on a zero in a row with no match. | The division was deferred past neither. | It is, if it stays null on a row of nulls. |

The last fix took the needless failures of `tests/postgres/dividing.py` from 13 to 10 of 600 (seeds 0 and 1), with no wrong answer.

Most of those had a quotient in a scalar subquery, whose value an outer query passes over. A correlated one now reads its reader's
conditions as outer columns. To give both operands would have run it twice. With seed 0 the needless failures went from 14 to 4 of 600.

**Left.** Two of the four are guarded only by the other table of a join above such a subquery, and two by a `HAVING` above a union.

**Measured.** 26 ratios on an ad log of 2.4 million rows had 0.5.0's values and its paths, shards included. Without rollups, the same 24
were ready early.
