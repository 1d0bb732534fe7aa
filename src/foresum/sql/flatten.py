"""Nested SELECTs become one block.

A subquery's columns are expressions, which are put in the place of their names. That works
beneath the aggregation for projections, filters and joins to lookups, and above it for whatever
keeps one row for each group. A further aggregation may begin a new block on top of that one.
Anything else above it raises `Tangled`, and is left to `enclose.py`. Rows under a LIMIT count as
groups, each of one row.
"""

from collections.abc import Callable, Container
from dataclasses import replace

from foresum.model.table import Column, Layout
from foresum.sql import unnest
from foresum.sql.bind import Binder
from foresum.sql.block import Block, Sort, Tangled
from foresum.sql.cut import Cut, check_row_level
from foresum.sql.expression import (
    TRUE,
    Expr,
    as_alias,
    as_column,
    behind_alias,
    column,
    conjoin,
    unaliased,
)
from foresum.sql.join import Join, is_by_row, is_inner, join
from foresum.sql.mistake import Mistake, unsupported
from foresum.sql.parse import Node, aggregates, is_table, modifier, place, position, table_key, walk
from foresum.sql.qualify import Binding, Scope
from foresum.sql.read import Reader, direction, sort_expression
from foresum.sql.reduce import in_order, ties_of
from foresum.sql.relations import Lookups

Joined = tuple[list[Join], list[Binding]]
"""Some joins, and the columns that they offer."""
Resolve = Callable[[Expr], Expr]

_EARLY_WINDOW = "A window over rows that are not yet aggregated"
_WINDOW_HINT = "Aggregate or LIMIT them in a subquery first."


class Flattener:
    def __init__(self, table: str, layout: Layout, lookups: Lookups, stacks: bool = False) -> None:
        """With `stacks`, an aggregation of groups is not tangled."""
        self._table, self._layout, self._lookups, self._stacks = table, layout, lookups, stacks
        self._read = Reader(self._subquery).read

    def select(self, node: Node) -> Block:
        if node["type"] != "SELECT_NODE":
            raise Tangled
        block = self._source(node["from_table"])
        distinct = modifier(node, "DISTINCT")
        if block.cut and (aggregates(node) or distinct or block.is_distinct):
            if block.is_distinct or not self._stacks:
                raise Tangled
            offered = [b._replace(value=column("t", f"v{i}")) for i, b in enumerate(block.columns)]
            block = Block(offered, beneath=block.with_lookup_keys())
        if distinct and distinct["distinct_on_targets"]:
            raise unsupported("DISTINCT ON", hint="Use GROUP BY, with first(x ORDER BY y).")
        offered = _set_apart(block.columns) if len(node["group_sets"]) > 1 else block.columns
        scope, columns = self._select_list(node, offered)
        if len(node["group_sets"]) > 1 and (twins := self._twins(node, scope, columns)):
            scope, columns = self._select_list(node, offered, twins)
        where = [scope.qualify(self._read(node["where_clause"]))] if node["where_clause"] else []
        where = list(map(unaliased, where))
        if block.cut:
            return self._over_groups(node, block, scope, columns, where)
        block.filter += [check_row_level(each, "WHERE") for each in where]
        if aggregates(node) or distinct:
            return self._aggregation(node, block, scope, columns)
        block = self._finish(node, replace(block, columns=columns), scope.qualify)
        if block.has_windows:
            window = next(filter(None, (value.find("window") for value in block.above())), None)
            raise unsupported(_EARLY_WINDOW, window.at if window else None, _WINDOW_HINT)
        block = block.map(self._unnested(block, block.above()))
        return block.listed() if block.is_limited else block

    def _aggregation(self, node: Node, rows: Block, scope: Scope, columns: list[Binding]) -> Block:
        groups = [self._group(each, scope, columns) for each in node["group_expressions"]]
        if not aggregates(node):  # A plain DISTINCT.
            groups = [b.value for b in columns]
            if window := next(filter(None, (value.find("window") for value in groups)), None):
                raise unsupported(_EARLY_WINDOW, window.at, _WINDOW_HINT)
        elif len(node["group_sets"]) > 1:
            groups = [
                _apart(g, f"key {i}") if g in groups[i + 1 :] else g for i, g in enumerate(groups)
            ]
        elif node["aggregate_handling"] == "FORCE_AGGREGATES":
            # An item is a key if it names a column, even one that is a constant beneath.
            opaque = [b._replace(value=Expr("name", b.name)) for b in scope.bindings]
            groups = [
                shown.value
                for shown, written in zip(columns, self._select_list(node, opaque)[1], strict=True)
                if written.value.find("name") and not shown.value.find("aggregate", "window")
            ]
        put = self._unnested(rows, groups)
        cut = Cut(list(map(put, groups)), node["group_sets"] or [list(range(len(groups)))])

        sorts = [sort_expression(*sort) for sort in rows.order]
        ties = ties_of([put(binding.value) for binding in columns]) if sorts else {}

        def above(value: Expr) -> Expr:
            return cut.above(in_order(put(value), sorts, ties))

        shown = [binding._replace(value=above(binding.value)) for binding in columns]
        block = replace(rows, cut=cut, columns=shown, order=[])
        if node["having"]:
            block.having = [above(scope.qualify_having(self._read(node["having"]), groups))]
        block.is_distinct = aggregates(node) and modifier(node, "DISTINCT") is not None
        items = {_without_twin(b.value): b.value for b in columns}

        def sort_key(written: Expr) -> Expr:
            """One that spells an item is that item, though a later key may spell it too."""
            value = scope.qualify(written)
            return above(items.get(value, value))

        self._finish(node, block, lambda value: above(scope.qualify(value)), sort_key)
        if block.has_windows and not aggregates(node):
            raise unsupported(_EARLY_WINDOW, hint=_WINDOW_HINT)
        if not (groups or cut.primitives or node["group_sets"] or node["having"]):
            raise unsupported("GROUP BY ALL with neither a key nor an aggregate")
        return block

    def _over_groups(
        self, node: Node, inner: Block, scope: Scope, columns: list[Binding], where: list[Expr]
    ) -> Block:
        calls = [n for key in node.keys() - {"from_table"} for n in walk({key: node[key]})]
        has_windows = any(n.get("class") == "WINDOW" for n in calls)
        picks_rows = where or has_windows or node["qualify"] or node["modifiers"]
        if (inner.is_limited and picks_rows) or (inner.has_windows and has_windows):
            raise Tangled
        if inner.order and has_windows:  # A window with no order of its own would see that one.
            raise Tangled
        (inner.qualify if inner.has_windows else inner.having).extend(where)
        return self._finish(node, replace(inner, columns=columns), scope.qualify)

    def _finish(
        self, node: Node, block: Block, resolve: Resolve, sort_key: Resolve | None = None
    ) -> Block:
        if node["qualify"]:
            block.qualify.append(resolve(self._read(node["qualify"])))
        if order := modifier(node, "ORDER"):
            block.order = [
                Sort(value, *direction(each))
                for each in order["orders"]
                for value in (
                    [binding.value for binding in block.columns]
                    if _is_by_all(order["orders"])
                    else self._sort_keys(each["expression"], block.columns, sort_key or resolve)
                )
                if value.find("name", "window")
            ]
            if not (block.order or block.cut):  # all its rows tie, and so go by their values
                values = (b.value for b in block.columns if b.value.find("name"))
                block.order = [Sort(value, False, False) for value in values]
        if limit := modifier(node, "LIMIT"):
            if limit["limit_type"] != "ROW_COUNT":
                raise unsupported("LIMIT by percentage", place(limit["limit"]))
            block.limit = self._count(limit["limit"])
            block.offset = self._count(limit["offset"]) or 0
        return block

    def _select_list(
        self, node: Node, offered: list[Binding], twins: Container[int] = ()
    ) -> tuple[Scope, list[Binding]]:
        """`twins` are the places of columns that must not pass for an equal key."""
        aliases: dict[str, Expr] = {}
        scope = Scope(offered, aliases)
        columns: list[Binding] = []
        for item in node["select_list"]:
            for shown in (
                self._star(item, scope) if item["class"] == "STAR" else self._item(item, scope)
            ):
                is_twin = len(columns) in twins
                value = _apart(shown.value, f"item {len(columns)}") if is_twin else shown.value
                columns.append(shown._replace(value=as_column(value)))
                if shown.is_alias:
                    if len(columns) in map(position, node["group_expressions"]):
                        value = shown.value  # only the column itself is the key at that position
                    is_key = _is_nulled(node, shown.name, len(columns))
                    value = as_column(value) if is_key else value
                    if len(node["group_sets"]) > 1:
                        value = as_alias(value, len(columns))
                    aliases[table_key(shown.name)] = value
        return scope, columns

    def _item(self, item: Node, scope: Scope) -> list[Binding]:
        """Beneath the outermost SELECT, `intake` has given a name to every other kind."""
        written, is_alias = self._read(item), bool(item["alias"])
        name = item["alias"] or item.get("column_names", [""])[-1]
        is_column = not is_alias and scope.is_column(written)
        return [Binding("", name, scope.qualify(written), is_alias=is_alias, is_column=is_column)]

    def _star(self, star: Node, scope: Scope) -> list[Binding]:
        if star["columns"] or star["rename_list"] or star["qualified_exclude_list"]:
            raise unsupported("COLUMNS, RENAME or a qualified EXCLUDE", place(star))
        relation = table_key(star["relation_name"])
        offered = [
            b for b in scope.bindings if (b.relation == relation if relation else not b.is_merged)
        ]
        if not offered:
            raise unsupported(f"{relation}.*, for anything but a table,", place(star))
        excluded, columns = set(map(table_key, star["exclude_list"])), []
        replaced = {table_key(each["key"]): each["value"] for each in star["replace_list"]}
        for binding in offered:
            if (name := table_key(binding.name)) in excluded:
                continue
            if name in replaced:
                value = scope.qualify(self._read(replaced[name]))
                columns.append(Binding("", binding.name, value, is_alias=True))
                excluded.add(name)  # DuckDB drops any other of that name
            else:
                value = replace(binding.value, at=place(star))
                columns.append(Binding("", binding.name, value, is_column=True))
        return columns

    def _group(self, node: Node, scope: Scope, columns: list[Binding]) -> Expr:
        written = self._read(node)
        return _by_position(written, columns) or as_column(behind_alias(scope.qualify(written)))

    def _twins(self, node: Node, scope: Scope, columns: list[Binding]) -> set[int]:
        """The columns that GROUP BY names by alias or position, and whose value a later key has.

        Grouping sets null each key by itself, and all else that has that value means the last.
        """
        groups = [self._group(each, scope, columns) for each in node["group_expressions"]]
        aliased = {table_key(b.name): i for i, b in enumerate(columns) if b.is_alias}
        places = []
        for written in map(self._read, node["group_expressions"]):
            is_alias = written.kind == "name" and not scope.column(written)
            by_alias = aliased.get(table_key(written.text)) if is_alias else None
            places.append(int(written.text) - 1 if _by_position(written, columns) else by_alias)
        if len(named := [at for at in places if at is not None]) > len(set(named)):
            raise unsupported("Naming one column twice in grouping sets, by alias and by position,")
        return {
            at for i, at in enumerate(places) if at is not None and groups[i] in groups[i + 1 :]
        }

    def _sort_keys(
        self, node: Node, columns: list[Binding], resolve: Callable[[Expr], Expr]
    ) -> list[Expr]:
        """A name is the last alias, or else the only column that is shown under it."""
        written = self._read(node)
        named = [b for b in columns if written.kind == "name" and b.is_named(written.text)]
        aliased, plain = [b for b in named if b.is_alias], [b for b in named if b.is_column]
        if aliased or len(plain) == 1:
            return [(aliased or plain)[-1].value]
        return [_by_position(written, columns) or resolve(written)]

    def _count(self, node: Node | None) -> int | None:
        value = self._read(node) if node else None
        if value is None or value.text == "NULL":
            return None
        if value.kind != "literal" or not value.text.isdigit():
            raise unsupported("A LIMIT or OFFSET that is not a plain whole number", value.at)
        return int(value.text)

    def _source(self, node: Node) -> Block:
        if node["type"] == "JOIN":
            return self._join(node)
        if is_table(node, self._table):
            block = Block([Binding("", c.name, column("t", c.name)) for c in self._layout.columns])
        elif node["type"] == "SUBQUERY":
            block = self.select(node["subquery"]["node"])
            if unnest.calls_in(block.above()):  # of its groups
                raise Tangled
        else:
            raise Tangled
        return replace(block, columns=self._rename(node, block.columns))

    def _join(self, node: Node) -> Block:
        is_mirrored = self._reads_table(node["right"])
        ours, theirs = (
            (node["right"], node["left"]) if is_mirrored else (node["left"], node["right"])
        )
        block = self._source(ours)
        if block.beneath:
            raise Tangled
        if block.cut and (self._reads_table(theirs) or not is_by_row(node, is_mirrored, theirs)):
            raise Tangled
        if self._reads_table(theirs):
            raise unsupported(f"A join of {self._table} to itself", place(theirs))
        beside = [] if is_mirrored else block.columns
        if is_inner(node):
            joins, offered = self._inner(theirs, block, beside)
        else:
            joins, offered = self._one(theirs, block, beside)
        joins, columns = self._tie(node, is_mirrored, block.columns, joins, offered)
        if block.cut:
            joins = [block.sink(joins[0])]
            if block.having and self._binder([*block.joins, *joins]).may_fail(joins[0].condition):
                raise Tangled  # it would meet the groups that HAVING drops
            if self._binder([*block.joins, *joins]).most_matches(joins[0]) > 1:
                raise Tangled
        return replace(block, columns=columns, joins=[*block.joins, *joins])

    def _inner(self, node: Node, block: Block, beside: list[Binding]) -> Joined:
        """Lookups that are joined by inner joins are taken apart, so that they can be reordered."""
        if not is_inner(node):
            return self._one(node, block, beside)
        first, left = self._inner(node["left"], block, beside)
        so_far = replace(block, joins=[*block.joins, *first])
        joins, right = self._inner(node["right"], so_far, [*beside, *left])
        joins, columns = self._tie(node, False, left, joins, right)
        return [*first, *joins], columns

    def _one(self, node: Node, block: Block, beside: list[Binding]) -> Joined:
        """One relation, with no condition yet. It may use the columns that stand `beside` it."""
        if node["type"] == "JOIN":
            lookup, offered = self._lookups.whole(node)
            return [Join("INNER", lookup, TRUE)], offered
        call, name = unnest.in_from(node) or (None, "")
        source = unnest.side_by_side([self._read(call)]) if call else self._lookups.source(node)
        source = check_row_level(Scope(beside, {}).qualify(source), "FROM")
        if source.args and block.cut:
            raise Tangled
        columns = self._binder(block.joins if source.args else []).columns_of(source)
        columns = [Column(name, columns[0].type)] if call else columns
        lookup, offered = self._lookups.add(source, columns)
        return [Join("INNER", lookup, TRUE)], self._rename(node, offered)

    def _tie(
        self,
        node: Node,
        is_mirrored: bool,
        ours: list[Binding],
        joins: list[Join],
        offered: list[Binding],
    ) -> Joined:
        """The last of `joins` takes the node's kind and its condition."""
        *others, last = joins
        made, columns = join(node, is_mirrored, ours, last.lookup, offered, self._read)
        return [
            *others,
            made._replace(condition=conjoin([last.condition, made.condition])),
        ], columns

    def _unnested(self, block: Block, values: list[Expr]) -> Callable[[Expr], Expr]:
        """Join the block to the items of these values' lists. Gives what puts those in place."""
        if not (calls := unnest.calls_in(values)):
            return lambda value: value
        if block.beneath:
            raise Tangled
        source = unnest.side_by_side(calls)
        for kind in self._binder(block.joins).types([call.args[0].sql for call in calls]):
            if not kind.endswith("]"):
                raise unsupported(f"unnest of {kind}", calls[0].at, "Give it a list.")
        lookup, items = self._lookups.add(source, self._binder(block.joins).columns_of(source))
        block.joins = [*block.joins, Join("INNER", lookup, TRUE)]
        places = {call: item.value for call, item in zip(calls, items, strict=True)}

        def put(value: Expr) -> Expr:
            return places.get(value) or value.map(put)

        return put

    def _rename(self, table: Node, columns: list[Binding]) -> list[Binding]:
        """The columns under the aliases that `table` gives itself and them."""
        relation = table_key(table["alias"] or table.get("table_name") or f"#{id(table)}")
        given = table["column_name_alias"][: len(columns)]
        names = self._lookups.unique([*given, *(b.name for b in columns[len(given) :])])
        return [Binding(relation, name, b.value) for name, b in zip(names, columns, strict=True)]

    def _binder(self, joins: list[Join]) -> Binder:
        return Binder(self._lookups.engine, self._layout.columns, joins, self._lookups.tables)

    def _subquery(self, query: Node) -> Expr:
        if self._reads_table(query):
            raise Tangled
        return self._lookups.subquery(query)

    def _reads_table(self, node: Node) -> bool:
        return any(is_table(each, self._table) for each in walk(node))


def _is_by_all(orders: list[Node]) -> bool:
    """DuckDB takes a lone `COLUMNS(*)` for ALL. Any other stands for its tables' columns."""
    key = orders[0]["expression"]
    is_star = len(orders) == 1 and key["class"] == "STAR" and key["columns"]
    parts = "expr", "exclude_list", "qualified_exclude_list", "replace_list"
    return bool(is_star and not any(key[part] for part in parts))


def _by_position(written: Expr, columns: list[Binding]) -> Expr | None:
    if written.kind != "literal" or not written.text.isdigit():
        return None
    if not 1 <= int(written.text) <= len(columns):
        raise Mistake(f"A position must be from 1 to {len(columns)}.", written.at)
    return columns[int(written.text) - 1].value


def _is_nulled(select: Node, alias: str, at: int) -> bool:
    """Whether grouping sets name that column as a key, so that even a constant may be null."""
    keys = select["group_expressions"] if len(select["group_sets"]) > 1 else ()
    paths = (list(map(table_key, key.get("column_names", ()))) for key in keys)
    return at in map(position, keys) or [table_key(alias)] in paths


def _set_apart(columns: list[Binding]) -> list[Binding]:
    """Grouping sets null each key by itself, so no column of a subquery may pass for another."""
    firsts = {b.value: b for b in reversed(columns)}
    places = {(b.value, b.name): i for i, b in enumerate(columns)}

    def mark(b: Binding) -> Binding:
        """A USING's column is one of its sides' columns, under the same name."""
        is_first = b.value.is_column() and firsts[b.value].is_named(b.name)
        return b if is_first else b._replace(value=_apart(b.value, str(places[b.value, b.name])))

    return list(map(mark, columns))


def _without_twin(value: Expr) -> Expr:
    return value.args[0] if value.kind == "form" and value.text.startswith("(/* item ") else value


def _apart(value: Expr, label: str) -> Expr:
    return Expr("form", f"(/* {label} */ {{}})", (as_column(value),))
