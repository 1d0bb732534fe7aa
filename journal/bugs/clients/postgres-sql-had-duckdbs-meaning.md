# Postgres's SQL had DuckDB's meaning

**Found by** running what BI tools generate against both a real Postgres and the Postgres port.

**How it showed.** `sum(usd::numeric)` of small prices was 0.000. Metabase's `LIKE '%x\_y%'` matched nothing. SQLAlchemy's
`a // b` kept its fraction. A top N lacked the null that Postgres puts first.

**Cause.** The text went to DuckDB with a few casts respelled by their tokens. Tokens have no types, so the gateway guessed
at group keys and compiled each query several times to learn more.

**Finding the whole kind.** Every function and operator that both engines have was called with every tuple of 15 typed
columns, and so was each cast and each part of a time, on PostgreSQL 18.6 and DuckDB 2.0.1. Of the 2,477 calls that
Postgres answered, 308 differed. After the rules below 54 did. Most of those came from the drivers, such as a year of 360
days or JSON left unparsed. The rest are edges that were left: an empty delimiter, `@>` with null items, a shift by 100.
Another 233 forms were written to cover syntax. They showed what the calls could not: rows with nulls, an offset in a
`timestamp`, `real` beside a fraction, a quoted fraction beside a decimal, and `corr` as NaN. All of that was in UTC, which
hid two more: a date beside a zone, and a difference of instants across a change of the clocks.

**Fix.** `sql/postgres` rewrites DuckDB's syntax tree in a planner's executor, and gives plain SQL.

| Source of types | Verdict |
| --- | --- |
| Tokens, and a compile for each doubt | That was the cause. |
| Macros that switch on `typeof` | No bind is needed, but rollups, pruning and error bars would no longer know the expression. |
| `plan.Binder` | It folds constants and keeps no places, so an expression cannot be traced to its text. |
| The places in `json_serialize_plan` | A macro's body brings its own places, implicit casts take their operand's, and a group's key has none. |
| A marked `CASE` around each operand, in one bound plan | Chosen. |

**What failed.** A mark that can be evaluated let the binder fold constant operands away, so `round(2.5::float8)` met no
rule. One that cannot broke a list of quantiles. Constants are now bound apart. DuckDB's type alone is not enough: `extract(minute ...) / 5`, which Superset writes, divides integers
there and a `numeric` in Postgres. So `kinds.py` traces Postgres's kind above the bound types. A float cast to `numeric`
stays a DOUBLE, as a `DECIMAL(38,18)` loses small values and overflows in a product. Then `round(2.675::float8::numeric, 2)`
was 2.67, and `floor(0.3 / 0.1)` was 2. A cast by way of text mends that, but has no error bars. A nudge by the last bits
keeps them, and needs its cap, or a time in microseconds gains one. `NULLS FIRST` turned off the thinning of a top N, which
now runs unless it meets a null.

**Integer division** is refused, because either meaning would change someone's numbers in silence. Directly under `floor` or
`trunc`, as Grafana writes it, it has Postgres's value.

**Tests.** `tests/postgres/test_meaning.py` has rows that were recorded from that server.
