"""The operators above one large table become one block.

Each column's value is put in the place of that column. That works beneath the aggregation for
projections, filters and joins to lookups, and above it for whatever keeps one row for each group.
A further aggregation begins a new block on top of that one. Rows under a LIMIT count as groups,
each of one row. Anything else raises `Tangled`.
"""

from dataclasses import replace

import pyarrow as pa

from foresum.compiler import expressions as bound
from foresum.compiler import tree as rels
from foresum.compiler.determinism.serial import serial_sql, with_item_places
from foresum.compiler.determinism.ties import listed_scans
from foresum.compiler.leaf.block import Block, Sort, Tangled
from foresum.compiler.leaf.cut import Cut
from foresum.compiler.leaf.joins import Join, Lookup
from foresum.compiler.leaf.reduce import in_order, ties_of
from foresum.compiler.leaf.translator import Translator
from foresum.compiler.leaf.typer import Typer
from foresum.compiler.printer import renumbered, subquery_sql, unnest_items, with_names
from foresum.compiler.tree import Rel, Tree
from foresum.engine import Engine, quote
from foresum.model.table import Column
from foresum.sql.expressions.expression import (
    TRUE,
    Expr,
    Kind,
    as_column,
    column,
    conjoin,
    verbatim,
)
from foresum.sql.expressions.read import sort_expression
from foresum.sql.syntax.mistake import unsupported

Columns = dict[bound.Expr, Expr]
MOST_REPEATED_PARTS = 50_000
"""Each use of a column repeats its value, so that values can grow by a factor at every step."""


class Flattener:
    """Each kind of operator has a method, which is given the block of its large input."""

    def __init__(
        self, engine: Engine, tree: Tree, table: str, lookups: dict[str, pa.Table]
    ) -> None:
        """The tree must scan the table once."""
        self._engine, self._tree, self._table, self._lookups = engine, tree, table, lookups
        self.core: tuple[Rel, Block] | None = None
        """The highest operator so far whose rows are some of the first groups, and its block."""
        limited = (rel.inputs[0] for rel in tree.walk() if isinstance(rel, rels.Limit))
        self._is_by_place = any(scan for rel in limited for scan in listed_scans(tree, rel))

    def block(self, rel: Rel) -> Block:
        if isinstance(rel, rels.Scan):
            return Block({c: column("t", name) for c, name in rel.names.items()})
        inputs = [self._tree.ctes[rel.cte]] if isinstance(rel, rels.Shared) else rel.inputs
        large, *others = filter(self._tree.reads_large, inputs) if inputs[1:] else inputs
        below, method = self.block(large), getattr(self, f"_{type(rel).__name__.lower()}", None)
        if others or not method:
            raise Tangled
        block: Block = method(rel, below)
        if block.cut and not block.beneath:
            self.core = rel, block
        return block

    def _project(self, rel: rels.Project, block: Block) -> Block:
        value = Translator(block.columns).value
        for x in rel.reads:
            sizes = [block.columns[part].size for part in x.walk() if part.is_column]
            if sum(sizes) - max(sizes, default=0) > MOST_REPEATED_PARTS + 2 * len(sizes):
                raise unsupported("In one stage, a value that so many steps each use again")
        return replace(block, columns={c: as_column(value(x)) for c, x in rel.items.items()})

    def _filter(self, rel: rels.Filter, block: Block) -> Block:
        conditions = list(map(Translator(block.columns).value, rel.conditions))
        if block.is_limited:
            raise Tangled
        if not block.cut:
            return replace(block, filter=block.filter + conditions)
        if block.has_windows:
            return replace(block, qualify=block.qualify + conditions)
        return replace(block, having=block.having + conditions)

    def _window(self, rel: rels.Window, block: Block) -> Block:
        """A window with no order of its own would see that of a sorted input."""
        over = Translator(block.columns)
        calls = {c: over.window(rel, call) for c, call in rel.calls.items()}
        is_nested = any(arg.find("window") for call in calls.values() for arg in call.args)
        if not block.cut or block.is_limited or block.order or block.qualify or is_nested:
            raise Tangled
        if any(call.name == "mode" for call in rel.calls.values()):
            raise Tangled  # It takes several windows: see `settling.running`.
        return replace(block, columns=block.columns | calls)

    def _sort(self, rel: rels.Sort, block: Block) -> Block:
        if block.is_limited:
            raise Tangled
        value = Translator(block.columns).value
        sorts = (Sort(value(x), "DESC" in way, "FIRST" in way) for x, way in rel.order)
        order = [sort for sort in sorts if _varies(sort.value)]
        if not (order or block.cut):  # All its rows tie, and so go by their values.
            order = [Sort(x, False, False) for x in block.columns.values() if _varies(x)]
        return replace(block, order=order)

    def _limit(self, rel: rels.Limit, block: Block) -> Block:
        if block.is_limited:
            raise Tangled
        block = replace(block, limit=rel.count, offset=rel.offset)
        return block if block.cut else block.listed()

    def _aggregate(self, rel: rels.Aggregate, rows: Block) -> Block:
        if rows.cut:
            offered = {c: column("t", f"v{i}") for i, c in enumerate(rows.columns)}
            shown = rows.columns or {self._tree.fresh("BOOLEAN"): as_column(TRUE)}
            rows = Block(offered, beneath=replace(rows, columns=shown))
        over, sets = Translator(rows.columns), rel.sets or [rel.keys]
        keys = [rows.columns[key] for key in rel.keys]
        if rel.sets:  # They make each key null by itself, so none may pass for another.
            keys = [_apart(x, i) if x in keys[i + 1 :] else x for i, x in enumerate(keys)]
        cut = Cut(keys, [list(map(rel.keys.index, each)) for each in sets])
        columns = dict(zip(rel.keys, map(cut.key, keys), strict=True))
        for mark, some in rel.groupings.items():
            columns[mark] = cut.grouping([keys[rel.keys.index(key)] for key in some])
        calls = {c: over.aggregate(call) for c, call in rel.calls.items()}
        if sorts := [sort_expression(*sort) for sort in rows.order]:
            ties = ties_of(list(calls.values()))
            calls = {c: in_order(call, sorts, ties) for c, call in calls.items()}
        return replace(rows, cut=cut, keys=rel.keys, columns=columns | calls, order=[])

    def _unnest(self, rel: rels.Unnest, block: Block) -> Block:
        """It is a join of each row to its own lists' items."""
        if block.cut:
            raise Tangled
        if self._is_by_place:
            rel = replace(rel, position=rel.position or self._tree.fresh("BIGINT"))
        own = [*rel.lists, *filter(None, [rel.position])]
        items = zip(unnest_items(rel).values(), own, strict=True)
        sql = f"(SELECT {', '.join(f'{sql} AS {c.sql}' for sql, c in items)})"
        joined = _joined(block, _over("form", sql, block.columns), own)
        return replace(joined, items=[*block.items, *[joined.columns[own[-1]]] * self._is_by_place])

    def _subquery(self, rel: rels.Subquery, block: Block) -> Block:
        if block.cut or self._tree.reads_large(rel.inputs[1]):
            raise Tangled
        sql = subquery_sql(rel, f"({serial_sql(self._tree, rel.inputs[1])})")
        value = _over("subquery", sql, block.columns)
        return replace(block, columns=block.columns | {rel.column: value})

    def _join(self, rel: rels.Join, block: Block) -> Block:
        side = self._tree.reads_large(rel.inputs[1])
        if not rel.keeps_apart(side) or block.beneath:
            raise Tangled
        kind = rel.kind.replace("RIGHT", "LEFT")
        small, places = rel.inputs[not side], list[bound.Expr]()
        if self._is_by_place and rel.is_lateral and kind in ("INNER", "LEFT"):
            small, places = with_item_places(small, self._tree.fresh)
        joined = self._attach(block, small, kind, rel.conditions)
        joined = replace(joined, items=[*block.items, *(joined.columns[c] for c in places)])
        return self._sunk(block, joined) if block.cut else joined

    def _attach(self, block: Block, small: Rel, kind: str, conditions: list[bound.Expr]) -> Block:
        """Lookups that are joined by inner joins are taken apart, so that they can be reordered."""
        if not block.columns.keys() >= set(rels.outer_columns(small)):
            raise Tangled
        inner, names = small, {c: c for c in small.columns}
        while isinstance(inner, rels.Project) and all(x.is_column for x in inner.reads):
            names = {c: inner.items[x] for c, x in names.items()}
            inner = inner.inputs[0]
        if isinstance(inner, rels.Join) and kind == inner.kind == "INNER" and not inner.is_asof:
            joined = self._attach(block, inner.inputs[0], kind, [])
            joined = self._attach(joined, inner.inputs[1], kind, inner.conditions)
        elif isinstance(inner, rels.Scan):
            used, stored = {n: c for c, n in inner.names.items()}, self._tree.tables[inner.table]
            own = [used.get(c.name) or self._tree.fresh(c.type) for c in stored.columns]
            joined = _joined(block, Expr("form", verbatim(quote(inner.table))), own)
        else:
            inner = rels.Project([inner], {x: x for x in names.values()})
            source = _over("form", f"({serial_sql(self._tree, inner)})", block.columns)
            joined = _joined(block, source, inner.columns or [self._tree.fresh("BOOLEAN")])
        columns = block.columns | {c: joined.columns[x] for c, x in names.items()}
        *others, last = joined.joins
        condition = conjoin([last.condition, *map(Translator(columns).value, conditions)])
        return replace(block, columns=columns, joins=[*others, Join(kind, last.lookup, condition)])

    def _sunk(self, groups: Block, joined: Block) -> Block:
        """A join to the groups by their keys is the same join to the rows beneath them, if each
        group finds at most one row of the lookup."""
        *earlier, join = joined.joins
        if len(earlier) > len(groups.joins) or join.lookup.source.args:
            raise Tangled
        joins = [*earlier, join := groups.sink(join)]
        typer = Typer(self._engine, self._tree.tables[self._table].columns, joins, self._lookups)
        if groups.having and typer.may_fail(join.condition):
            raise Tangled  # It would meet the groups that HAVING drops.
        if typer.most_matches(join) > 1:
            raise Tangled
        return replace(joined, joins=joins)


def _joined(block: Block, source: Expr, own: list[bound.Expr]) -> Block:
    """The block with one more join, which has no condition yet."""
    alias = f"l{len(block.joins)}"
    lookup = Lookup(alias, source, [Column(f"c{i}", c.type) for i, c in enumerate(own)])
    columns = block.columns | {c: column(alias, f"c{i}") for i, c in enumerate(own)}
    return replace(block, columns=columns, joins=[*block.joins, Join("INNER", lookup, TRUE)])


def _over(kind: Kind, sql: str, columns: Columns) -> Expr:
    """Printed SQL as an expression, whose arguments are the values of those columns in it."""
    values, args = {c.sql: x for c, x in columns.items()}, list[Expr]()

    def slot(name: str) -> str:
        args.extend([values[name]] if name in values else [])
        return "{}" if name in values else name

    text = renumbered(with_names(verbatim(sql), slot))
    return Expr(kind, text, tuple(args))


def _varies(x: Expr) -> bool:
    return bool(x.find("name", "aggregate", "window"))


def _apart(key: Expr, number: int) -> Expr:
    return Expr("form", f"(/* key {number} */ {{}})", (key,))
