# Over Postgres, what cannot have Postgres's meaning fails

## The problem

Five wrong answers had one cause: where the translation could not be sure, it left DuckDB's meaning.

- A divisor was checked only if all its guards were known. In a view, a union or a joined subquery, `spend / clicks` was infinite,
  and passed a filter. `finite.py` looked for infinities in the answer, which a `count` or a `min` hides.
- A quotient past 2^53 had other digits.
- A view was rewritten once, for the types of that day.
- A view of an earlier release was named in a warning, and only to readers over Postgres.
- A refusal in a query of the catalog was dropped.

`tests/postgres/dividing.py` measures the first. It puts a quotient with one zero divisor into random subqueries, views and readers. An
answer is wrong if a real PostgreSQL gives another for any of three values in that quotient's place. Seed 0, with 600 queries:

| | Wrong | Right | Fail in Postgres too | Fail needlessly |
| --- | --- | --- | --- | --- |
| 0.5.0 | 160 | 372 | 68 | 0 |
| Every divisor checked | 0 | 258 | 325 | 17 |
| And a view's check is found inside a decimal's scaling | 0 | 262 | 325 | 13 |

Many of 0.5.0's right answers are to queries that Postgres fails, though the zero could not have shown.

## Divisors

An unknown guard is now left out, and the check stays. Reading the old guards with that in mind showed that three were unsound:

- A subquery's value was checked under the conditions of its *first* use. `max(q) FILTER (WHERE j <> 0), max(q)` was infinite. It is now
  any use.
- A reader's `WHERE` was carried beneath an `ORDER BY ... LIMIT`, a window or a `ROLLUP`, where a row that it drops changes the others.
- In `f / j > 1 OR n / j > 1`, each infinity excused the other. A guard that divides by zero now counts as holding.

**A view's readers.** A check that is fixed in a view's text fails `max(q) FILTER (WHERE j <> 0)`, which Postgres answers. An earlier
note held that a view cannot be written into its reader. But it always is, as a CTE, just before the job is compiled. So the checks are
worked out again on that text, for any client's query.

**Joins.** `(SELECT n / j AS q ...) z JOIN t USING (id) WHERE t.j <> 0` has no guard that can be written in the subquery. Postgres
answers as it divides after the join. A hidden column that flags the zero would show in a `*`. So `compiler/deferring.py` moves such a
value above the join, which costs nothing for queries with no check.

A rate of totals stays beneath the join, as in Postgres, and is guarded by the reader's plain comparisons of its columns. I had missed
that: `JOIN rates USING (id) WHERE clicks > 0` failed until the random queries had such a source. The table above is from before they had.

**What failed.** For a divisor that is a subquery I first wrote `1 // 0` as the failure, to repeat it less. Stages work out a constant
beforehand, so three ratios of 26 lost their early answers. With `1 // divisor` they have them, and equal stages run once.

**Left.** A `CASE` or a `FILTER` of an outer query does not guard a quotient in a scalar subquery. That is most of the needless failures.

## Digits

| Option | Why not |
| --- | --- |
| Check every exact dividend | A top N by `sum(x) / 1e6` would no longer be known to go by the sum, and totals that are right to 15 digits would fail. |
| Skip the check where the summaries show small values | A query's text would change whenever a new file has no summary yet, and lose its rollups. |
| Multiply by 1,024, which overflows at 2^53 | It is plain arithmetic, but its error names no cause. |
| A cast to 16 digits | It passes 2^53 + 1. |

None of these was built. The check is a `CASE` of parts that a rollup may hold. It is left out where the types or a `count` bound the
dividend, and where the result is a float, a total, or is compared with a constant under 10^7, which goes by 15 digits already. A view
loses it if all its readers are such. Of 26 ratios on the ad log, each has the access paths and the early answer that it had in 0.5.0.

## Views

A view keeps its own text and its dialect, and is translated at each submit, for the columns that its maker had. The other way was to
store the assumed types and refuse the view once they change. It is shorter, but a new file would then break every dashboard. An earlier
note had two objections. Views are spelled out before their tables are refreshed: they now are again if a refresh changes a type, and a
running job does not move to other types. And a second text would have to be withheld and purged: there is still only one. The forms that
views had in order to survive a widening are deleted.

Older views have no dialect, and need no migration. One is stale if its translation today differs from its text, or if it has the marks
of a rewriting. To call all of them stale would have stopped plain views for nothing. 0.5.0 recorded the kinds of numbers only over
Postgres, which clears most of its other views.

## The catalog

Refusing there broke `\d` and SQLAlchemy, as their types could not be found. For `\d` that was a bug: the `#1` inside `ARRAY(SELECT ...)`
was taken for a constant. SQLAlchemy passes values to macros that drop them. So unknown types are excused in a query of the catalog that
has no fraction, time or division. 22 of psql's commands, 21 of JDBC's calls, and SQLAlchemy's inspector, Ibis and ADBC gave the same
outcomes as in 0.5.0.

## Powers, and totals in another unit

`sum(ns) / 1e9` and `power(price, 2)` still lost digits in silence where they were only shown or compared.

| Option | Why not |
| --- | --- |
| Multiply by `0.000000001`, in decimals | That is not Postgres's value either, which is rounded to 16 to 20 digits by its size. It also turns a `float8` column into a `numeric`, and does nothing for 1,024 or a power. |
| The check of a dividend, on every total | A top N would no longer go by the sum. An estimate of a large total has arbitrary digits, so it would never be early. |
| Fail the value where it is made | `sqrt(sum(x ^ 2))` and `round(sum(ns) / 1e9, 2)` are right today. |

So `precision.py` checks each *use*. It follows an expression through subqueries and views, to find how many places Postgres's value has.

- **Shown:** the gateway looks at the exact answer, so the plan is unchanged. From 10^7 on, a value that needs over 15 digits fails. One that
  equals a number of 15 digits passes under 2^53, as it then agrees with Postgres to the 16 digits that Postgres itself promises. So
  5100000002.9999999 is shown as 5100000003. With an error target nothing is checked here.
- **Compared:** it fails only within two last bits of a tie. A comparison with a constant that is too small for that gets no check.
- **Cut, subtracted, or cast to a wide exact type:** it fails from the size at which digits are lost.

A mean stays a `float8`, and is checked only where it is cast back. A table that a query makes has `double precision` columns, and is not
checked. A large exponent magnifies the rounding of its base, as it does for any float.
