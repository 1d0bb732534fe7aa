# Parsing with DuckDB's parser, not sqlglot

**Problem.** A query is cut in two and each half is printed again for DuckDB. Any change of meaning
on that trip is a wrong exact answer, and any syntax accepted by mistake is a query we never meant
to run. The starting design named sqlglot.

## Options

1. sqlglot: parse, rewrite its tree, print in its DuckDB dialect.
2. DuckDB's `json_serialize_sql`, read into a small tree of our own with its own printer.

`experiments/sql/sql_parsers.py` sends 431 expressions through both: each listed scalar function whose
argument types it can supply, and some unusual syntax. DuckDB runs them before and after.

| | sqlglot 30.41 | DuckDB 2.0.1 and our printer |
| --- | --- | --- |
| No longer run | 5 | 0 |
| Run, with another value | 1 | 0 |
| Accepted, of 6 malformed queries | 5 | not run: it is the judge of what is malformed |
| Median time to parse a query | 0.23 ms | 0.54 to 0.66 ms |

The changed value was `jaro_winkler_similarity(s, s, x)`, which came back with `UPPER` around its
arguments and without its third. `SELECT a FROM t JOIN u` became a cross join.

**Choice.** DuckDB's parser. It also gives a byte offset for each node, which puts the caret in
errors and the values of parameters in place, and it removes a dependency. The cost is that the JSON
form is not a stable interface: DuckDB is pinned to one minor version, and the fixtures in
`tests/sql` fail if the form moves. Only option 2 was built into a whole compiler.

**Wrong guesses.** I expected sqlglot to change many more than one in 431, and to be the slower.
It is better on both counts than I thought; the case against it is that the few changes are silent.

## Names are still ours to resolve

The parser binds nothing, so `qualify.py` copies DuckDB's rules, and DuckDB then binds the original
text to an empty view for the output names and its own verdict. That catches what we would wrongly
accept, but not what we would resolve differently. One such case was found by a fixture. I assumed
that in `SELECT n * 2 AS n ... GROUP BY 1 HAVING n * 2 > 2` the key expression wins over the alias.
In DuckDB the alias wins unless the bare column is a key, and only in HAVING: in QUALIFY and inside
ORDER BY expressions the column always wins. Each rule now has a fixture.

## Outer queries

Printing any outer query over the finished groups is general, and has no early bounds. Flattening
keeps the bounds, and covers only queries with a row for each group. Both are kept: flatten first,
and enclose what is left. Two common shapes are rewritten so that they flatten: a total of the same
CTE becomes a window, and a lookup joined to the groups by a unique key is joined to the rows. The
second makes the scan do a join that it could have skipped; I did not measure that cost.

Compiling a reference query takes 2.1 to 2.8 ms (medians of 20, one core of a busy AMD EPYC).
