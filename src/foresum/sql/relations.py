"""What a query makes of its lookups: relations to join to, and subqueries in its expressions.

Their text goes to DuckDB as it was written, with columns renamed `c0`, `c1`, ... Lookups that are
joined to each other in a way that `join.py` cannot take apart are one such relation.

A subquery that uses the query around it is *correlated*. DuckDB decides which names those are: the
ones without which it does not bind. Their values are handed in through a relation of one row,
`_outer`, so none of the subquery's own names can hide ours.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from copy import deepcopy
from itertools import chain

import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.table import Column, Layout
from foresum.sql.expression import NULL, Expr, cast, column, verbatim
from foresum.sql.join import Lookup, merge
from foresum.sql.mistake import Mistake, unsupported
from foresum.sql.parse import Node, children, is_table, parse, place, table_key, unparse, walk
from foresum.sql.qualify import Binding

Path = tuple[str, ...]


class Lookups:
    """The lookup tables of one query."""

    def __init__(self, engine: Engine, tables: dict[str, pa.Table], layout: Layout) -> None:
        """`layout` is the large table's."""
        self._layout = layout
        self.tables = tables
        self.engine = engine
        self._count = 0

    def add(self, source: Expr, columns: list[Column]) -> tuple[Lookup, list[Binding]]:
        alias = f"l{self._count}"
        self._count += 1
        offered = [Binding("", c.name, column(alias, f"c{i}")) for i, c in enumerate(columns)]
        ours = [Column(f"c{i}", c.type) for i, c in enumerate(columns)]
        return Lookup(alias, source, ours), offered

    def source(self, node: Node) -> Expr:
        """Of a table or a subquery. Its args are the names that it takes from outside."""
        if is_table(node):
            return Expr("form", verbatim(quote(node["table_name"])))
        return self.subquery(node["subquery"]["node"])

    def whole(self, node: Node) -> tuple[Lookup, list[Binding]]:
        """A join of lookups."""
        query, offered = self.spread(node, lambda i, _: column(f"l{self._count}", f"c{i}"))
        sql = unparse(self.engine, query)
        return self.add(Expr("form", verbatim(f"({sql})")), self._bind(sql, node))[0], offered

    def spread(self, join: Node, value: Callable[[int, str], Expr]) -> tuple[Node, list[Binding]]:
        """A query of every column of every relation in a join, and what the join offers.

        `value` gives what stands for one of the query's columns, by its place and its name.
        """
        join, own = deepcopy(join), list[tuple[str, str]]()

        def select(items: str) -> Node:
            return parse(self.engine, f"SELECT {items}") | {"from_table": join}

        relations = list(visible(join))
        for number, relation in enumerate(relations):
            relation["alias"] = relation["alias"] or relation.get("table_name") or f"#{number}"
        if len({table_key(each["alias"]) for each in relations}) < len(relations):
            raise unsupported("One name for two tables of this join", place(join))
        for name in (relation["alias"] for relation in relations):
            columns = self._bind(unparse(self.engine, select(f"{quote(name)}.*")), join)
            own += [(name, each.name) for each in columns]
        names = self.unique([name for _, name in own])
        offered = [Binding(table_key(r), n, value(i, names[i])) for i, (r, n) in enumerate(own)]
        items = (
            f"{quote(r)}.{quote(n)} AS {quote(x)}" for (r, n), x in zip(own, names, strict=True)
        )
        return select(", ".join(items)), _offered_by(join, offered)

    def unique(self, names: list[str]) -> list[str]:
        """As a subquery offers them. DuckDB gives a number to each that repeats."""
        if len(set(map(table_key, names))) == len(names):
            return names
        items = ", ".join(f"NULL AS {quote(name)}" for name in names)
        return [column.name for column in self.engine.describe(f"FROM (SELECT {items})")]

    def subquery(self, query: Node) -> Expr:
        """In its parentheses. Its args are the names that it takes from outside."""
        sql = unparse(self.engine, query)
        if self._binds(sql):
            return Expr("form", f"({verbatim(sql)})")
        uses = {_path(node): node for node in _references(query)}
        schemas = {name: str(rows.schema) for name, rows in self.tables.items()}
        question = f"free names of {sql}, given {schemas} and {self._layout.columns}"
        (free,) = self.engine.recall([question], lambda _: [self._free(sql, query, uses)])
        return _given(sql, free, {path: _written(path, place(uses[path])) for path in free})

    def _free(self, sql: str, query: Node, uses: Collection[Path]) -> list[Path]:
        free = [path for path in uses if len(path) == 1 or path[:1] not in uses]
        stand_ins = self._stand_ins()
        typed = {path: stand_ins.get(path[-1], NULL) for path in free}
        bare = dict.fromkeys(free, NULL)  # an alias may have a stored column's name
        tries = chain([typed, bare], (typed | {path: NULL} for path in free))
        nulls = next((each for each in tries if self._binds(_given(sql, free, each).sql)), None)
        if nulls is None:
            self._bind(f"FROM {_given(sql, free, typed).sql}", query)
        for path in list(free):
            fewer = [other for other in free if other != path]
            if self._binds(_given(sql, fewer, nulls or typed).sql):
                free = fewer
        return free

    def _stand_ins(self) -> dict[str, Expr]:
        """To try a name with, by the stored columns' names. A bare NULL does for most others."""
        lookups = (self.engine.describe("FROM _rows", _rows=rows) for rows in self.tables.values())
        columns = chain(*lookups, self._layout.columns)
        return {table_key(each.name): cast(NULL, each.type) for each in columns}

    def _binds(self, sql: str) -> bool:
        with suppress(QueryError):
            return bool(self.engine.describe(f"FROM ({sql})", **self.tables))
        return False

    def _bind(self, sql: str, node: Node) -> list[Column]:
        try:
            return self.engine.describe(sql, **self.tables)
        except QueryError as error:
            at = next(filter(None, map(place, walk(node))), None)
            if "LATERAL join cannot contain aggregates" in str(error):
                hint = "Give it an alias in a CTE, and use that."
                raise unsupported("An outer query's aggregate in a subquery", at, hint) from None
            raise Mistake(str(error).partition("\n\nLINE")[0], at) from None


def _references(node: Node) -> Iterator[Node]:
    """But for those in a query that `_given` has closed, whose names may be those of relations."""
    if node.get("class") == "COLUMN_REF":
        yield node
    sides = [node[side]["alias"] for side in ("left", "right") if node.get("type") == "JOIN"]
    for child in [node["left"]] if sides == ["_outer", "_inner"] else children(node):
        yield from _references(child)


def _path(node: Node) -> Path:
    """A column, or a relation and its column. Any further names are fields of that."""
    return tuple(map(table_key, node["column_names"][:2]))


def _written(path: Path, at: int | None) -> Expr:
    return column(path[0], path[1], at) if path[1:] else Expr("name", path[0], at=at)


def _given(sql: str, paths: list[Path], values: dict[Path, Expr]) -> Expr:
    """The query, in a scope that has these names. A relation is a struct there."""
    items, members = [], defaultdict(list)
    for path in paths:
        members[path[0]].append(path)
    for own in members.values():
        fields = ", ".join(f"{verbatim(quote(path[-1]))} := {{}}" for path in own)
        items.append(f"struct_pack({fields})" if own[0][1:] else "{}")
    # As aliases in the select list, the names could hide those that the values use, such as `k0`.
    names = f"({verbatim(', '.join(map(quote, members)))})" if members else ""
    scope = f"(SELECT {', '.join(items) or 1}) AS _outer{names}"
    args = tuple(values[path] for own in members.values() for path in own)
    return Expr("form", f"(SELECT _inner.* FROM {scope}, ({verbatim(sql)}) AS _inner)", args)


def visible(node: Node) -> Iterator[Node]:
    """The relations whose columns a FROM clause offers."""
    if node["type"] != "JOIN" or node["alias"]:
        yield node
        return
    yield from visible(node["left"])
    if node["join_type"] not in ("SEMI", "ANTI"):
        yield from visible(node["right"])


def _offered_by(node: Node, columns: list[Binding]) -> list[Binding]:
    """`columns` are those of its relations."""
    if node["type"] != "JOIN" or node["alias"]:
        return [b for b in columns if b.relation == table_key(node["alias"])]
    left = _offered_by(node["left"], columns)
    if node["join_type"] in ("SEMI", "ANTI"):
        return left
    return merge(node, left, _offered_by(node["right"], columns))[1]
