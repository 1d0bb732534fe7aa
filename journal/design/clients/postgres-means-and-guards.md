# Postgres's means, and guards in outer queries

[The earlier design](postgres-meaning-or-failure.md) left two things: a mean had a DOUBLE's last digits wherever it was not cast, and some
guards could not reach their quotient. `SELECT avg(x)` is the commonest query, so its text, and with it its rollups, shards and bounds, had
to stay as they were.

## Means

| Option | Outcome |
| --- | --- |
| Every mean as a decimal | Not built. Postgres's places vary from 0 to over 20 with the size, so no one DECIMAL holds them. `m * m` has no room, and `//` has no bounds. |
| Refuse every near tie from 10^7 on, as for a power | Not built. A group of one row ties with its mean, so `x >= avg(x) OVER (...)` would fail on ordinary amounts. |
| Compare `x * count` with `sum` | Not built. It is the true answer, and not Postgres's, which rounds a mean of 10^18 to a whole number. |
| A decimal of 16 places, where only columns are compared with it | Right, but DuckDB took 15 ns a row for 6, and `x * 10^16` outgrows 64 bits. |
| The same, cut to the columns' places, with a 5 for any more | Chosen. It lies on the same side of every row. |

A mean is never compared with rows before it is exact, so that rewriting costs no early answer: of 14 queries with means, the same 10 were
early before and after. On 4,500 random groups around powers of ten, of three types, all 18 comparisons gave PostgreSQL's rows.

Postgres's choice of places takes string functions. With 250,000 groups, one thread took 417 ms for 135. So a total of under 16 digits,
which no rounding can move past a row, is divided plainly, and the rest was written shorter: 250 ms. The longer text adds some 50 ms to
translate and bind. These figures are from a busy machine.

Any other mean stays a DOUBLE. It is refused from 2^53 on if it is shown, stored or in a difference, and from 10^15 on if it is within two
last bits of what it is compared with. A `variance` is not, as its square is often that large and is right to 15 digits.

**A wrong guess.** I took the check of a shown mean to be free, as the gateway makes it on the answer. But it went by the column's name, and
printing that name took over 1 ms and failed on a sum of 90 terms. An unnamed column now goes by its place. The kind of plain arithmetic is
found without binding.

**Left.** A mean's fraction has a DOUBLE's digits. Between 10^7 and 10^15, a mean that is also shown, or is in a view, can be one last bit
off once its total passes 2^53, which decides an exact tie.

## Guards

A hidden flag for the zero, carried up to the value's first use, would cover every shape. But every aggregate would need a twin for it, and
rollups would need those. It was not built. Postgres itself only does two things: it pushes conditions down, and it works out a value late.

- Conditions now go into each arm of a union, unless the arms' types differ, as a test might then give another result. Postgres stops there too.
- `deferring.py` now moves a quotient out of a scalar subquery, and into the `CASE` or the filtered aggregate that uses it. It does so only
  above a join or a subquery, so that a query of one table keeps its rollups.

**What failed.** A subquery first gave its operands as one struct, to run once. `CASE WHEN ... THEN (SELECT sum(a) / count(*) ...) END` then
lost its early answer, as a struct has no bounds. It now has a subquery for each operand.
