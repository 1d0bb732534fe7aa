# Over Postgres, a float had other digits in a row, in an array and beside a NaN

**Found by** an independent test of the clients, against a real PostgreSQL.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `(r, i) = (0.1, 1)` held for a `real` of 0.1. | A row is written out field by field after the rule that widens a `real` has looked at it. | `comparisons.py` widens the fields. |
| An array of 0.285 became 0.28 as a `numeric(8, 2)[]`. | Only a single float was cast by its printed digits. | So is each item. |
| A `real` of 0.1 was sent as 0.10000000149011612 if its page had a NaN. | Such a page was printed by Python, as doubles. | Only what is not finite is. |

**Test.** `tests/postgres/test_reals.py`.
