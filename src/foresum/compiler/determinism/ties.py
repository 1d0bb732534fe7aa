"""Give a total order to each operator that minds the order of its rows.

Rows that tie come in the order of their keys if they are groups, and then of their values. Only
the columns that are read later count, so rows that still tie cannot be told apart.
"""

from collections.abc import Iterator
from dataclasses import replace

from foresum.compiler.determinism.choices import ENDS, LISTS, Choices, own_keys, unsigned
from foresum.compiler.determinism.order import Order, total
from foresum.compiler.determinism.windows import settle_window
from foresum.compiler.expressions import Call, Expr, SortKey, constant, function
from foresum.compiler.tree import (
    EQUALITIES,
    Aggregate,
    Filter,
    Join,
    Limit,
    Project,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Sort,
    Subquery,
    Tree,
    Unnest,
    Values,
    Window,
    adding,
    first_rows,
)
from foresum.sql.syntax.mistake import unsupported

Ordered = tuple[Rel, Order]
_ONE_SIDED = ("SEMI", "ANTI", "MARK", "SINGLE")


def break_ties(tree: Tree, is_unloaded: bool = False) -> Tree:
    """The tree must have been trimmed. Its root becomes a projection of a `Sort`.

    An answer that `is_unloaded` to files is sorted only if its query says so.
    """
    ties = _Ties(tree)
    for number, rel in tree.ctes.items():
        ties.ctes[number] = ties.ordered(rel)
    rel, order = ties.ordered(tree.root)
    if order.kind == "stated" or not is_unloaded:
        rel = Sort([rel], total(order.keys, tree.root.columns))
    root = Project([rel], {column: column for column in tree.root.columns})
    return replace(tree, root=root, ctes={number: rel for number, (rel, _) in ties.ctes.items()})


class _Ties:
    """Each kind of operator has a method, which is given its inputs as ordered."""

    def __init__(self, tree: Tree) -> None:
        self._tree, self._fresh = tree, tree.fresh
        self.ctes: dict[int, Ordered] = {}
        limited = (rel.inputs[0] for rel in tree.walk() if isinstance(rel, Limit))
        self._by_place = {scan for rel in limited for scan in listed_scans(tree, rel)}

    def ordered(self, rel: Rel) -> Ordered:
        """The relation, with the columns that its order needs, and that order."""
        method = getattr(self, f"_{type(rel).__name__.lower()}")
        found: Ordered = method(rel, *map(self.ordered, rel.inputs))
        return found

    def _scan(self, rel: Scan) -> Ordered:
        """A LIMIT takes a large table's rows in the order of its files, as it does in a stage."""
        is_large = self._tree.tables[rel.table].is_large
        if is_large and rel not in self._by_place:
            return rel, Order()
        chunk = {self._fresh("UINTEGER"): "_chunk"} if is_large else {}
        position = self._fresh("BIGINT")
        order = Order(tuple(map(SortKey, (*chunk, position))), "rows")
        return replace(rel, names=rel.names | chunk, position=position, is_by_chunk=is_large), order

    def _values(self, rel: Values) -> Ordered:
        if len(rel.rows) < 2:
            return rel, Order((), "rows")
        position = self._fresh("INTEGER")
        rows = [[*row, constant(str(i), "INTEGER")] for i, row in enumerate(rel.rows)]
        return Values([], [*rel.outputs, position], rows), Order((SortKey(position),), "rows")

    def _shared(self, rel: Shared) -> Ordered:
        order, own = self.ctes[rel.cte][1], {x: column for column, x in rel.names.items()}
        more = {x: self._fresh(x.type) for x in order.columns if x not in own}
        keys = tuple(SortKey(x.given(own | more), way) for x, way in order.keys)
        names = rel.names | {column: x for x, column in more.items()}
        return replace(rel, names=names), order._replace(keys=keys)

    def _project(self, rel: Project, source: Ordered) -> Ordered:
        below, order = source
        copies = {x: column for column, x in rel.items.items() if x.is_column}
        order = order._replace(keys=tuple(SortKey(x.given(copies), way) for x, way in order.keys))
        return Project(
            [below], rel.items | {c: c for c in order.columns if c not in rel.items}
        ), order

    def _filter(self, rel: Filter, source: Ordered) -> Ordered:
        return rel.over(source[0]), source[1]

    def _unnest(self, rel: Unnest, source: Ordered) -> Ordered:
        """Where the rows have no order, a hash of each one's lists keeps their items together."""
        (below, order), position = source, rel.position or self._fresh("BIGINT")
        if order.kind == "none":
            mark = self._fresh("UBIGINT")
            below = adding(below, {mark: function("hash", "UBIGINT", *rel.lists.values())})
            order = Order((SortKey(mark),), "rows")
        elif order.kind != "stated":
            order = order._replace(kind="items")
        order = order._replace(keys=(*order.keys, SortKey(position)))
        return replace(rel, inputs=[below], position=position), order

    def _window(self, rel: Window, source: Ordered) -> Ordered:
        return settle_window(rel.over(source[0]), source[1], self._fresh), source[1]

    def _aggregate(self, rel: Aggregate, source: Ordered) -> Ordered:
        below, order = source
        calls = {column: self._in_order(call, order) for column, call in rel.calls.items()}
        choices = Choices(self._fresh, calls.values())
        if any(unsigned(key) != key for key in rel.keys):
            below = self._without_signs(below, rel.keys)
        groups = choices.apply(replace(rel, inputs=[below], calls=calls), choices.value)
        return groups, Order(tuple(map(SortKey, rel.keys)), "groups")

    def _without_signs(self, rel: Rel, keys: list[Expr]) -> Rel:
        """The keys keep their names, so they are first given others."""
        others = {column: self._fresh(column.type) for column in keys}
        renamed = Project([rel], {others.get(c, c): c for c in rel.columns})
        return Project([renamed], {c: unsigned(others[c]) if c in keys else c for c in rel.columns})

    def _in_order(self, call: Call, order: Order) -> Call:
        """A call that has no order of its own may take that of its rows."""
        if call.order or call.name not in (*ENDS, *LISTS):
            return call
        if call.name in ENDS and order.kind == "none" and self._tree.has_bare_picks:
            hint = "Rows have no order: give it an ORDER BY, or use any_value."
            raise unsupported(f"This use of {call.name} over the table's rows", hint=hint)
        if call.is_distinct:
            is_known = order.kind == "stated" and (
                call.name == "first" or order.keys[0].value in call.args
            )
        elif call.name in ENDS:  # DuckDB drops an ORDER BY that has only the group's keys.
            is_known = self._tree.has_bare_picks
            is_known |= self._tree.has_distinct_picks and order.kind == "stated"
        else:
            is_known = order.kind in ("stated", "items")
        keys = order.keys if call.name in ENDS else own_keys(call, order.keys)
        return replace(call, order=keys) if is_known else call

    def _sort(self, rel: Sort, source: Ordered) -> Ordered:
        return source[0], Order(total(source[1].under(rel.order), rel.columns), "stated")

    def _limit(self, rel: Limit, source: Ordered) -> Ordered:
        below, order = source
        order = Order(
            total(order.keys, rel.columns), "rows" if order.kind == "none" else order.kind
        )
        return replace(rel, inputs=[below], order=order.keys), order

    def _setoperation(self, rel: SetOperation, *sides: Ordered) -> Ordered:
        """The arms of a UNION ALL come one after another, each in its own order."""
        rel = rel.over(*(below for below, _ in sides))
        if rel.operator != "UNION ALL":
            return replace(rel, arms=[list(map(unsigned, arm)) for arm in rel.arms]), Order()
        keys = [SortKey(self._fresh("INTEGER"))]
        arms = [[*arm, constant(str(i), "INTEGER")] for i, arm in enumerate(rel.arms)]
        for own, (_, order) in zip(arms, sides, strict=True):
            for x, way in order.keys:
                keys.append(SortKey(self._fresh(x.type), way))
                for arm in arms:
                    arm.append(x if arm is own else constant(f"CAST(NULL AS {x.type})", x.type))
        rel = replace(rel, outputs=rel.outputs + [key.value for key in keys], arms=arms)
        is_stated = any(order.kind == "stated" for _, order in sides)
        return rel, Order(tuple(keys), "stated" if is_stated else "rows")

    def _join(self, rel: Join, left: Ordered, right: Ordered) -> Ordered:
        if rel.is_asof:
            right = self._one_for_each_time(rel, right), Order()
        joined = rel.over(left[0], right[0])
        if rel.kind in _ONE_SIDED:
            return joined, left[1]
        for side, (_, order) in zip(rel.inputs, (left, right), strict=True):
            if self._by_place.intersection(listed_scans(self._tree, side)):
                return joined, order
        for _, order in (left, right):
            if order.kind == "stated":
                return joined, order
        if "none" in (left[1].kind, right[1].kind):
            return joined, Order()
        if left[1].keys and right[1].keys:
            return joined, left[1]._replace(kind="rows")
        return joined, left[1] if left[1].keys else right[1]

    def _one_for_each_time(self, rel: Join, right: Ordered) -> Rel:
        """Of the right side's rows that have the same keys and time, only the first can match."""
        if rel.rest or sum(pair.operator not in EQUALITIES for pair in rel.pairs) != 1:
            hint = "Keep to equalities and one inequality, and move other conditions to WHERE."
            raise unsupported("This ASOF join with a large table", hint=hint)
        if rel.kind not in ("INNER", "LEFT", "SEMI", "ANTI"):
            raise unsupported(f"An ASOF {rel.kind} join with a large table")
        keys = [pair.right for pair in rel.pairs]
        if rel.kind in ("SEMI", "ANTI") or _is_determined(rel.inputs[1], set(keys)):
            return right[0]
        return first_rows(right[0], keys, total((), rel.inputs[1].columns, keys), self._fresh)


def listed_scans(tree: Tree, rel: Rel) -> Iterator[Scan]:
    """The large ones whose rows the relation gives one after another, with no sort or grouping."""
    match rel:
        case Scan() if tree.tables[rel.table].is_large:
            yield rel
        case Shared():
            yield from listed_scans(tree, tree.ctes[rel.cte])
        case Project() | Filter() | Unnest() | SetOperation(operator="UNION ALL"):
            for each in rel.inputs:
                yield from listed_scans(tree, each)
        case Subquery():
            yield from listed_scans(tree, rel.inputs[0])
        case Join() if sum(map(tree.has_large_rows, rel.inputs)) == 1 or rel.kind in _ONE_SIDED:
            for each in rel.inputs[:1] if rel.kind in _ONE_SIDED else rel.inputs:
                yield from listed_scans(tree, each)


def _is_determined(rel: Rel, keys: set[Expr]) -> bool:
    """Whether rows that have equal keys are sure to be the same."""
    match rel:
        case _ if keys.issuperset(rel.columns):
            return True
        case Project():
            return _is_determined(rel.inputs[0], {rel.items[x] for x in keys if x in rel.items})
        case Filter():
            return _is_determined(rel.inputs[0], keys)
    return isinstance(rel, Aggregate) and not rel.sets and keys.issuperset(rel.keys)
