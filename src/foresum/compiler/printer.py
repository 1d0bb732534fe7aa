"""Print a tree as SQL that plain DuckDB runs."""

import re
from collections.abc import Callable, Iterable, Sequence
from string import digits
from typing import NamedTuple

from foresum.compiler.expressions import Call, Expr, SortKey, compared, listed
from foresum.compiler.fallible import may_fail
from foresum.compiler.tree import (
    EQUALITIES,
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Limit,
    Outer,
    Project,
    Received,
    Rel,
    Scan,
    Series,
    SetOperation,
    Shared,
    Sort,
    Subquery,
    Tree,
    Unnest,
    Values,
    Window,
)
from foresum.engine import quote

_TWO_ROWS = "More than one row returned by a subquery used as an expression"
_CHUNK_STARTS = "row_number() OVER () AS _block, _chunk <> lag(_chunk) OVER () AS _weight"
_PLACE_IN_CHUNK = "(_block - max(if(_weight, _block, 1)) OVER (ROWS UNBOUNDED PRECEDING))"
"""It is the same whichever chunks a task reads together. No table has columns of these names."""
_NAME = re.compile(r"""'[^']*'|"[^"]*"|\b(c|p|_cte)\d+\b""")


def tree_sql(tree: Tree, names: Sequence[str] = ()) -> str:
    """The whole query, over its tables by their own names. Its columns may be given `names`."""
    select = _Printer(quote, guards=not tree.is_as_written).select
    ctes = ", ".join(f"_cte{n} AS MATERIALIZED ({select(rel).sql})" for n, rel in tree.ctes.items())
    sql = select(tree.root).sql
    if names:
        items = (f"{c.sql} AS {quote(n)}" for c, n in zip(tree.root.columns, names, strict=True))
        sql = f"SELECT {', '.join(items)} FROM ({sql})"
    return f"WITH {ctes} {sql}" if ctes else sql


def renumbered(sql: str) -> str:
    """Printed SQL with our names numbered as they come, so that like parts have the same text."""
    names: dict[str, str] = {}

    return with_names(sql, lambda x: names.setdefault(x, f"{x.rstrip(digits)}{len(names)}"))


def with_names(sql: str, change: Callable[[str], str]) -> str:
    """Printed SQL with that change to each name of ours: a column's, a parameter's or a CTE's."""
    return _NAME.sub(lambda found: change(found[0]) if found[1] else found[0], sql)


def subquery_sql(rel: Subquery, inner: str) -> str:
    """The value of its column. `inner` is its second input, in parentheses."""
    if rel.value:
        return f"(SELECT {rel.value.sql} FROM {inner})"
    if not rel.tests:
        return f"(EXISTS {inner})"
    ours, operators, theirs = zip(*rel.tests, strict=True)
    row = f"({listed(ours)})" if ours[1:] else ours[0].sql
    return f"({row} {operators[0]} ANY (SELECT {listed(theirs)} FROM {inner}))"


def to_sql(rel: Rel, relation_of: Callable[[str], str] = quote) -> str:
    """`relation_of` gives the SQL that names a table. A relation of no columns gets a dummy."""
    return _Printer(relation_of).select(rel).sql


class _Select(NamedTuple):
    items: dict[Expr, str]
    tail: str
    """The text from FROM on."""

    @property
    def sql(self) -> str:
        named = (sql if sql == c.sql else f"{sql} AS {c.sql}" for c, sql in self.items.items())
        return f"SELECT {', '.join(named) or 'true AS _row'} {self.tail}"


class _Printer:
    def __init__(self, relation_of: Callable[[str], str], guards: bool = True) -> None:
        self._relation_of, self._guards = relation_of, guards

    def select(self, rel: Rel) -> _Select:
        if isinstance(rel, Project):
            return self._project(rel)
        if not rel.inputs:
            return self._source(rel)
        selects = list(map(self.select, rel.inputs))
        below = [f"({each.sql})" for each in selects]
        same = {c: c.sql for c in rel.columns}
        match rel:
            case Subquery():
                return _Select(same | {rel.column: subquery_sql(rel, below[1])}, f"FROM {below[0]}")
            case Filter():
                plain = _all(x.sql for x in rel.conditions)
                where = _guarded(rel.conditions) if self._guards else plain
                tail = selects[0].tail if _meets_outer_row(rel.inputs[0]) else f"FROM {below[0]}"
                return _Select(same, f"{tail} WHERE {where}")
            case Unnest():
                return _Select(same | unnest_items(rel), f"FROM {below[0]}")
            case Window():
                items = {c: _over(rel, call) for c, call in rel.calls.items()}
                return _Select(same | items, f"FROM {below[0]}")
            case Aggregate():
                return _aggregate(rel, same, below[0])
            case Sort():
                return _Select(same, f"FROM {below[0]}{_order_by(rel.order)}")
            case Limit():
                clause = "" if rel.count is None else f" LIMIT {rel.count}"
                clause += f" OFFSET {rel.offset}" if rel.offset else ""
                return _Select(same, f"FROM {below[0]}{_order_by(rel.order)}{clause}")
            case SetOperation():
                arms = (
                    _Select({c: x.sql for c, x in zip(same, arm, strict=True)}, f"FROM {rows}").sql
                    for arm, rows in zip(rel.arms, below, strict=True)
                )
                return _Select(same, f"FROM ({f' {rel.operator} '.join(arms)})")
            case Join():
                return _join(rel, *below)
        raise TypeError(rel)

    def _source(self, rel: Rel) -> _Select:
        same = {c: c.sql for c in rel.columns}
        match rel:
            case Scan():
                items = {c: quote(name) for c, name in rel.names.items()}
                rows, place = self._relation_of(rel.table), "row_number() OVER ()"
                if rel.is_by_chunk:
                    rows, place = f"(SELECT *, {_CHUNK_STARTS} FROM {rows})", _PLACE_IN_CHUNK
                items |= {rel.position: place} if rel.position else {}
                return _Select(items, f"FROM {rows}")
            case Values():
                return _values(rel)
            case Series():
                call = rel.call.sql + " WITH ORDINALITY" * (len(same) > 1)
                return _Select(same, f"FROM {call} AS _series({listed(same)})")
            case Outer():
                return _Select({c: x.sql for c, x in rel.items.items()}, "")
            case Shared():
                return _Select({c: x.sql for c, x in rel.names.items()}, f"FROM _cte{rel.cte}")
            case Received():
                return _Select(_typed(rel.outputs), f"FROM {rel.relation}")
        raise TypeError(rel)

    def _project(self, rel: Project) -> _Select:
        """It shares its input's SELECT where it can, since each level costs a task time."""
        (source,) = rel.inputs
        inner = self.select(source)
        if all(x.is_column for x in rel.reads) and not isinstance(source, Unnest):
            return _Select({c: inner.items[x] for c, x in rel.items.items()}, inner.tail)
        if isinstance(source, Scan) and all(
            x.name == "cast" and x.args[0] in source.names for x in rel.reads
        ):
            casts = {c: x.form.format(inner.items[x.args[0]]) for c, x in rel.items.items()}
            return _Select(casts, inner.tail)
        is_bare = all(c.sql == sql for c, sql in inner.items.items())
        is_open = is_bare and not isinstance(source, Project | Aggregate | Limit)
        tail = inner.tail if is_open else f"FROM ({inner.sql})"
        return _Select({c: x.sql for c, x in rel.items.items()}, tail)


def _meets_outer_row(rel: Rel) -> bool:
    """DuckDB joins such rows by a test that may fail only if no other SELECT stands between."""
    if not (isinstance(rel, Join) and rel.kind == "INNER" and not rel.conditions):
        return False
    return isinstance(rel.inputs[1], Outer)


def _typed(columns: list[Expr]) -> dict[Expr, str]:
    return {c: "NULL" if c.type == '"NULL"' else f"CAST({c.sql} AS {c.type})" for c in columns}


def _values(rel: Values) -> _Select:
    rows = [listed(row) or "0" for row in rel.rows]
    nulls = ", ".join("NULL" for _ in rel.outputs) or "0"
    text = ", ".join(f"({row})" for row in rows or [nulls])
    tail = f"FROM (VALUES {text}) AS _values({listed(rel.outputs) or '_row'})"
    return _Select(_typed(rel.outputs), tail if rows else f"{tail} WHERE false")


def unnest_items(rel: Unnest) -> dict[Expr, str]:
    items = {c: f"unnest({x.sql})" for c, x in rel.lists.items()}
    if rel.position:
        lengths = ", ".join(f"len({x.sql})" for x in rel.lists.values())
        items[rel.position] = f"unnest(generate_series(1, greatest({lengths})))"
    return items


def _aggregate(rel: Aggregate, same: dict[Expr, str], below: str) -> _Select:
    items = same | {c: call.sql for c, call in rel.calls.items()}
    items |= {c: f"GROUPING({listed(keys)})" for c, keys in rel.groupings.items()}
    by = listed(rel.keys) or "()"
    if rel.sets:
        by = f"GROUPING SETS ({', '.join(f'({listed(keys)})' for keys in rel.sets)})"
    return _Select(items, f"FROM {below} GROUP BY {by}")


def _order_by(order: Iterable[SortKey]) -> str:
    return f" ORDER BY {listed(order)}" if order else ""


def _over(window: Window, call: Call) -> str:
    assert call.frame
    by = f"PARTITION BY {listed(window.partition)}" if window.partition else ""
    return f"{call.sql} OVER ({by}{_order_by(window.order)} {call.frame.sql})"


def _all(conditions: Iterable[str]) -> str:
    return " AND ".join(conditions) or "true"


def _guarded(conditions: list[Expr]) -> str:
    """A condition raises no error for a row that another excludes.

    DuckDB would try them in whichever order it has found to be fastest.
    """
    risky = [x.sql for x in conditions if may_fail(x)]
    if not risky or len(conditions) == 1:
        return _all(x.sql for x in conditions)
    safe = [x.sql for x in conditions if x.sql not in risky]
    can_try = not any(part.name == "error" for x in conditions for part in x.walk())
    tries = [f"coalesce(TRY({x} IS TRUE), true)" for x in risky if risky[1:] and can_try]
    return _all([*safe, f"CASE WHEN {_all(safe + tries)} THEN {_all(risky)} END"])


def _mark(join: Join, right: str) -> str:
    """The null-safe pairs are never unknown, so they can choose the rows that the others test."""
    ties = [compared(*pair).sql for pair in join.pairs if pair.operator == NULL_SAFE]
    pairs = [pair for pair in join.pairs if pair.operator != NULL_SAFE]
    rows = f"FROM {right} WHERE {_all(ties)}"
    if not (pairs or join.rest):
        return f"EXISTS ({rows})"
    if len(pairs) == 1 and not join.rest:
        ((a, operator, b),) = pairs
        return f"({a.sql} {operator} ANY (SELECT {b.sql} {rows}))"
    test = _all(x.sql for x in (*(compared(*pair) for pair in pairs), *join.rest))
    cases = f"WHEN bool_or({test}) THEN true WHEN bool_or(({test}) IS NULL) THEN NULL"
    return f"(SELECT CASE {cases} ELSE false END {rows})"


def _on(join: Join) -> str:
    """DuckDB's join by two ranges loses matches if it has a third pair, and another test too."""
    if not (join.rest and join.pairs[2:]) or any(p.operator in EQUALITIES for p in join.pairs):
        return _all(x.sql for x in join.conditions)
    pairs = sorted(join.pairs, key=lambda pair: pair.operator not in ("<", "<=", ">", ">="))
    first, second, *others = (*(compared(*pair) for pair in pairs), *join.rest)
    # They are tried in turn, as one may keep from another the rows on which that would fail.
    cases = (f"WHEN ({x.sql}) IS NOT TRUE THEN false" for x in sorted(others, key=may_fail))
    return _all([first.sql, second.sql, f"CASE {' '.join(cases)} ELSE true END"])


def _join(join: Join, left: str, right: str) -> _Select:
    items = {c: c.sql for c in join.columns}
    on = _on(join)
    operators = {pair.operator for pair in join.pairs}
    if join.mark:
        return _Select(items | {join.mark: _mark(join, right)}, f"FROM {left}")
    if join.kind == "POSITIONAL":
        return _Select(items, f"FROM {left} POSITIONAL JOIN {right}")
    if (join.kind, on) == ("INNER", "true"):  # DuckDB would loop over all pairs.
        return _Select(items, f"FROM {left} CROSS JOIN {right}")
    if join.kind != "SINGLE":
        kind = "ASOF " * join.is_asof + join.kind
        return _Select(items, f"FROM {left} {kind} JOIN {right} ON {on}")
    if join.rest or operators.difference(EQUALITIES):
        fetched = {c: f"(SELECT {c.sql} FROM {right} WHERE {on})" for c in join.inputs[1].columns}
        return _Select(items | fetched, f"FROM {left}")
    by = f"PARTITION BY {listed(pair.right for pair in join.pairs)}" if join.pairs else ""
    counted = f"(SELECT *, count(*) OVER ({by}) AS _matches FROM {right})"
    check = f"if(_matches > 1, error('{_TWO_ROWS}'), true)"
    return _Select(items, f"FROM {left} LEFT JOIN {counted} ON {on} WHERE {check}")
