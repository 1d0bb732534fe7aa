"""Give each operator a place, and put an exchange wherever one needs its rows elsewhere."""

from collections import Counter
from dataclasses import replace
from itertools import takewhile

from foresum.compiler.determinism.order import sort_key
from foresum.compiler.expressions import Expr, SortKey, constant, function
from foresum.compiler.fragments.exchanges import Exchange, Exchanges, Wanted
from foresum.compiler.fragments.joins import place_join
from foresum.compiler.fragments.means import with_mergeable_means
from foresum.compiler.fragments.partials import (
    can_split,
    halves,
    is_mergeable,
    top_rows,
    with_mergeable_apart,
    without_distinct,
)
from foresum.compiler.fragments.placed import Placed, whole
from foresum.compiler.fragments.sizes import WIDE
from foresum.compiler.tree import (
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
    Tree,
    Values,
    Window,
    keeping,
)

_RANGE_KEYS = 4
"""Rows are cut into ranges by at most so many of their first sort keys."""

_MOST_COLUMNS = 2000
"""Of all the operators by which one task joins totals. Each takes 32 KB, however few its rows."""


class Placer:
    """Each kind of operator has a method, which is given the keys that a later one wants."""

    def __init__(self, tree: Tree, exchanges: Exchanges) -> None:
        self._tree, self._exchanges, self._sizes = tree, exchanges, exchanges.sizes
        self._ctes: dict[int, Placed] = {}
        self._tops: dict[Window, Expr] = {}
        self._uses = Counter(rel.cte for rel in tree.walk() if isinstance(rel, Shared))

    def place(self, rel: Rel, wanted: Wanted = frozenset()) -> Placed:
        self._sizes.rows(rel)
        placed: Placed = getattr(self, f"_{type(rel).__name__.lower()}")(rel, wanted)
        return placed

    def _scan(self, rel: Scan, wanted: Wanted) -> Placed:
        return Placed((rel,), self._tree.tables[rel.table].is_large)

    def _values(self, rel: Values, wanted: Wanted) -> Placed:
        return whole(rel)

    def _shared(self, rel: Shared, wanted: Wanted) -> Placed:
        if self._uses[rel.cte] == 1:
            return self.place(Project([self._tree.ctes[rel.cte]], rel.names), wanted)
        if rel.cte not in self._ctes:
            keys = [x for column, x in rel.names.items() if column in wanted]
            placed = self.place(self._tree.ctes[rel.cte], frozenset(keys))
            if not placed.is_split:
                exchange = Exchange(placed.branches, "broadcast")
            else:
                keys = keys if self._sizes.values(keys) >= WIDE else []
                keys = keys or [next(iter(slot)) for slot in placed.slots]
                row = function(
                    "hash", "UBIGINT", constant("0", "INTEGER"), *placed.branches[0].columns
                )
                exchange = Exchange(placed.branches, "hash", tuple(keys or [row]))
            self._ctes[rel.cte] = self._exchanges.send(replace(exchange, is_shared=True))
        return self._ctes[rel.cte].map(lambda rows: Project([rows], rel.names)).through(rel.names)

    def _project(self, rel: Project, wanted: Wanted) -> Placed:
        placed = self.place(rel.inputs[0], frozenset(rel.items.get(x, x) for x in wanted))
        return placed.map(rel.over).through(rel.items)

    def _filter(self, rel: Filter, wanted: Wanted) -> Placed:
        self._tops |= top_rows(rel)
        return self.place(rel.inputs[0], wanted).map(rel.over)

    def _unnest(self, rel: Rel, wanted: Wanted) -> Placed:
        return self.place(rel.inputs[0], wanted).map(rel.over)

    def _window(self, rel: Window, wanted: Wanted) -> Placed:
        (source,), exchanges = rel.inputs, self._exchanges
        placed = self.place(source, exchanges.wish(rel.partition, wanted))
        is_narrow = self._sizes.values(rel.partition) < WIDE
        if rel in self._tops and is_narrow and not placed.groups(rel.partition):
            ranked = placed.map(replace(rel, is_partial=True).over)
            placed = ranked.map(
                lambda rows: keeping(Filter([rows], [self._tops[rel]]), source.columns)
            )
        operation = "a window with no PARTITION BY"
        return exchanges.grouped(placed, source, rel.partition, wanted, operation).map(rel.over)

    def _aggregate(self, rel: Aggregate, wanted: Wanted) -> Placed:
        """Partial groups may be few, so they wish for no key that a later operator does not."""
        (source,), exchanges, fresh = rel.inputs, self._exchanges, self._tree.fresh
        rows = self._sizes.rows(source).most
        if self._sizes.is_wary:
            parted = with_mergeable_means(rel, fresh) or with_mergeable_apart(rel, self._tree, rows)
            if parted:
                return self.place(parted, wanted)
        has_distinct = any(call.is_distinct for call in rel.calls.values())
        if has_distinct and can_split(rel) and not self._sizes.is_small(source):
            return self.place(without_distinct(rel, fresh), wanted)
        is_split = can_split(rel) and not has_distinct
        common = [x for x in rel.keys if all(x in keys for keys in rel.sets or ())]
        wish = exchanges.wish(common, wanted)
        placed = self.place(source, wish & wanted if is_split else wish)
        if placed.groups(common) or not is_split:
            names = (call.name for call in rel.calls.values() if not is_mergeable(call))
            operation = f"{next(names, 'an aggregate')} over all the rows, with no GROUP BY"
            placed = exchanges.grouped(placed, source, common, wanted, operation)
            return placed.map(rel.over).through({x: x for x in common})
        partial, final, values = halves(rel.calls, fresh)
        marks = rel.groupings | ({fresh("BIGINT"): rel.keys} if rel.sets else {})
        first = Aggregate([], rel.keys, partial, rel.sets, marks, is_partial=True)
        keys, placed = [*rel.keys, *marks], Placed(tuple(map(first.over, placed.branches)), True)
        items = {column: values.get(column, column) for column in rel.columns}
        placed = exchanges.grouped(placed, first.over(source), keys, wanted, "")
        return placed.map(lambda rows: Project([Aggregate([rows], keys, final)], items)).through(
            items
        )

    def _sort(self, rel: Sort, wanted: Wanted) -> Placed:
        placed, exchanges = self.place(rel.inputs[0]), self._exchanges
        keys = list(takewhile(_sorts_as_bytes, rel.order[:_RANGE_KEYS]))
        if placed.is_split and keys and not self._sizes.is_small(rel):
            return exchanges.send(Exchange(placed.branches, "range", (sort_key(keys),))).map(
                rel.over
            )
        return whole(rel.over(exchanges.gathered(placed, rel, "this ORDER BY")))

    def _limit(self, rel: Limit, wanted: Wanted) -> Placed:
        placed = self.place(rel.inputs[0])
        if placed.is_split and rel.count is not None:
            placed = placed.map(
                Limit([], rel.count + rel.offset, 0, rel.order, is_partial=True).over
            )
        return whole(rel.over(self._exchanges.gathered(placed, rel, "a large LIMIT or OFFSET")))

    def _setoperation(self, rel: SetOperation, wanted: Wanted) -> Placed:
        exchanges, is_union = self._exchanges, rel.operator == "UNION ALL"
        keys = [rel.outputs[i] for i in exchanges.choose(rel.outputs, wanted)]
        arms = (
            Project([each], dict(zip(rel.outputs, arm, strict=True)))
            for each, arm in zip(rel.inputs, rel.arms, strict=True)
        )
        sides = [self.place(arm, frozenset(() if is_union else keys)) for arm in arms]
        named = replace(rel, arms=[rel.outputs] * len(sides))
        if not any(side.is_split for side in sides):
            return whole(named.over(*(side.rel for side in sides)))
        if is_union:
            return Placed(tuple(branch for side in sides for branch in side.branches), True)
        for i, side in enumerate(sides):
            if side.places(keys, [True] * len(keys)) != list(range(len(keys))):
                if not rel.operator.endswith("ALL"):
                    side = side.map(Aggregate([], rel.outputs, {}, is_partial=True).over)
                sides[i] = exchanges.hashed(side, keys)
        return replace(sides[0], branches=(named.over(*(side.rel for side in sides)),))

    def _join(self, rel: Join, wanted: Wanted) -> Placed:
        placed = place_join(self._exchanges, rel, wanted, self.place)
        is_total = self._sizes.is_wary and not placed.is_split and self._sizes.rows(rel).most <= 1
        if is_total and sum(len(each.columns) for each in placed.rel.walk()) > _MOST_COLUMNS:
            return self._exchanges.send(Exchange(placed.branches, "gather"))
        return placed


def _sorts_as_bytes(key: SortKey) -> bool:
    """Within a list or a struct, the sort keys of these types are not in the order of values."""
    odd = ("INTERVAL", "TIME WITH TIME ZONE")
    return key.value.type in odd or not any(word in key.value.type for word in (*odd, "VARIANT"))
