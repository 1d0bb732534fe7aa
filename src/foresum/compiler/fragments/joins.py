"""Bring the two sides of a join together: by broadcast if one is small, and otherwise by hash."""

import re
from collections.abc import Callable
from dataclasses import replace
from functools import reduce

from foresum.compiler.determinism.order import told_apart
from foresum.compiler.expressions import Call, Expr, columns_in, constant, function, not_null
from foresum.compiler.fallible import may_fail
from foresum.compiler.fragments.exchanges import Exchange, Exchanges, Wanted
from foresum.compiler.fragments.placed import Placed, Slot, whole
from foresum.compiler.fragments.sizes import WIDE, Rows, Sizes
from foresum.compiler.tree import (
    EQUALITIES,
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Limit,
    Pair,
    Project,
    Received,
    Rel,
    Window,
)
from foresum.model.sql.types import has_twins

_KEPT = (("LEFT", "FULL", "ANTI", "MARK", "SINGLE"), ("RIGHT", "FULL"))
"""For each side, the joins that keep its rows that have no match."""
_NESTED = re.compile(r"STRUCT|TUPLE|MAP|UNION|\[")
_MOST_BROADCAST_CELLS = 16_000_000
_RARE = 0.5
"""A side is worth filtering the other by if it is likely to have under this share of its rows."""

Place = Callable[[Rel, Wanted], Placed]


def place_join(exchanges: Exchanges, join: Join, wanted: Wanted, place: Place) -> Placed:
    """`place` places each input."""
    sizes, pairs = exchanges.sizes, _hashable(join)
    if not pairs and join.kind in ("LEFT", "RIGHT") and not join.is_asof:
        kept, other = join.inputs[:: 1 if join.kind == "LEFT" else -1]
        if sizes.is_small(kept) and not sizes.is_small(other):
            return _padded_apart(exchanges, join, kept, place)
    wanted |= {pair.left for pair in pairs if pair.right in wanted}
    at = exchanges.choose([pair.left for pair in pairs], wanted)
    copied = min(copyable_sides(join), key=lambda i: sizes.rows(join.inputs[i]), default=None)
    is_small = copied is not None and sizes.is_small(join.inputs[copied])
    wishes = [
        wanted if is_small else frozenset(_keys(pairs, side)[i] for i in at) for side in (0, 1)
    ]
    sides = [place(each, wish) for each, wish in zip(join.inputs, wishes, strict=True)]
    operation = "a join" if pairs else "a join or subquery with no equality between its sides"
    if copied is not None and sides[1 - copied].is_split:
        is_ready = all(_ready(sides[side], pairs, side) for side in (0, 1))
        is_at_hand = _is_of_lookups(sides[copied]) and not _makes_much(sizes, join.inputs[copied])
        if (is_small and not is_ready) or not pairs or is_at_hand:
            rows = exchanges.broadcast(sides[copied], join.inputs[copied], operation)
            if copied:
                return sides[0].map(lambda left: join.over(left, rows))
            return sides[1].map(lambda right: join.over(rows, right))
    if not pairs or not any(side.is_split for side in sides):
        both = zip(sides, join.inputs, strict=True)
        return whole(join.over(*(exchanges.gathered(*each, operation) for each in both)))
    if _is_in(join):
        return _hashed_in(exchanges, join, *sides)
    return _hashed(exchanges, join, sides, pairs, at)


def copyable_sides(join: Join) -> list[int]:
    """The sides that each task may have whole, while tasks share the other's rows in any way."""
    if join.is_asof:
        return [1] * (join.kind not in _KEPT[1])
    return {"INNER": [1, 0], "RIGHT": [0], "FULL": []}.get(join.kind, [1])


def _padded_apart(exchanges: Exchanges, join: Join, kept: Rel, place: Place) -> Placed:
    """An outer join that keeps a small side is an inner one, and that side's unmatched rows.

    This reads the large side twice, where it would otherwise go whole to one task.
    """
    inner = replace(join, kind="INNER")
    read = told_apart(c for c in columns_in(join.reads) if c in kept.columns)
    keys = {exchanges.fresh(x.type): x for x in read}
    matched = Limit([Project([inner], {})], 1)
    seen = Aggregate([Project([inner], keys)], list(keys), {}) if keys else matched
    unmatched = Join([kept, seen], "ANTI", [Pair(x, NULL_SAFE, c) for c, x in keys.items()], [])
    items = {
        c: c if c in kept.columns else constant(f"CAST(NULL AS {c.type})", c.type)
        for c in join.columns
    }
    padded = place(unmatched, frozenset()).map(Project([], items).over)
    return Placed(place(inner, frozenset()).branches + padded.branches, is_split=True)


def _makes_much(sizes: Sizes, rel: Rel) -> bool:
    """Whether it must be sent, though it is of lookups, and may be too large to broadcast."""
    is_made = any(isinstance(each, Aggregate | Window | Join) for each in rel.walk())
    return is_made and sizes.rows(rel).most * len(rel.columns) > _MOST_BROADCAST_CELLS


def _is_of_lookups(side: Placed) -> bool:
    return not side.is_split and not any(isinstance(each, Received) for each in side.rel.walk())


def _is_in(join: Join) -> bool:
    """Whether it gives `x IN (SELECT ...)` as a value, for which one null matters to all rows."""
    return bool(join.mark) and [pair.operator for pair in join.pairs] == ["="] and not join.rest


def _hashable(join: Join) -> list[Pair]:
    """The comparisons whose values must be equal for two rows to matter to each other."""
    if _is_in(join):
        return [] if _NESTED.search(join.pairs[0].left.type) else join.pairs
    operators = [NULL_SAFE] if join.mark else EQUALITIES
    return [pair for pair in join.pairs if pair.operator in operators]


def _keys(pairs: list[Pair], side: int) -> list[Expr]:
    return [pair.right if side else pair.left for pair in pairs]


def _ready(placed: Placed, pairs: list[Pair], side: int) -> list[int] | None:
    """The places of the pairs by which the side is hashed already, if it is."""
    return placed.places(_keys(pairs, side), [pair.operator == NULL_SAFE for pair in pairs])


def _hashed(
    exchanges: Exchanges, join: Join, sides: list[Placed], pairs: list[Pair], at: list[int]
) -> Placed:
    """`at` has the places of the pairs to hash, unless a side is hashed well enough already."""
    sizes = exchanges.sizes
    rare, is_rare = _rarer(*map(sizes.rows, join.inputs))
    ready = [_ready(sides[side], pairs, side) for side in (0, 1)]
    for places in (ready[rare], ready[1 - rare]):
        if places and (ready[0] == ready[1] or sizes.values(pairs[i].left for i in places) >= WIDE):
            at = places
    chosen = [pairs[i] for i in at]
    if is_rare and ready[1 - rare] != at and _is_thinned(sides[rare]) and join.kind != "FULL":
        ready[rare] = None  # It is sent again to be measured, which may spare the other's move.
    sides = [
        sides[side] if ready[side] == at else _sent(exchanges, join, sides[side], side, chosen)
        for side in (0, 1)
    ]
    is_strict = all(pair.operator == "=" for pair in chosen)
    if is_strict and is_rare and join.kind not in _KEPT[1 - rare]:
        _filter_by_keys(exchanges, sides[1 - rare], sides[rare])
    slots: list[Slot] = [{} for _ in at]
    for side in (0, 1):
        for slot, own in zip(slots, sides[side].slots, strict=True):
            is_padded = join.kind in _KEPT[1 - side]  # Its nulls are then in every partition.
            slot |= {x: False for x in own if x.is_column} if is_padded else own
    kept = [side for side in (0, 1) if join.kind in _KEPT[side]] or [rare]
    joined = join.over(sides[0].rel, sides[1].rel)
    placed = Placed((joined,), True, tuple(slots), None if kept[1:] else sides[kept[0]].origin)
    return placed.through({column: column for column in joined.columns})


def _rarer(left: Rows, right: Rows) -> tuple[int, bool]:
    """The side that is taken to have fewer rows, and whether it may have far fewer.

    Where the guesses are close, the smaller table is the cheaper one to measure first.
    """
    if min(left.likely, right.likely) < _RARE * max(left.likely, right.likely):
        return int(right.likely <= left.likely), True
    return int(right.most <= left.most), min(left.most, right.most) < _RARE * max(
        left.most, right.most
    )


def _is_thinned(side: Placed) -> bool:
    """Whether it keeps only some groups of the rows that it has received, as under HAVING."""

    def is_test(rel: Rel) -> bool:
        if isinstance(rel, Filter):
            return any(x.name != "IS NOT NULL" for x in rel.conditions)
        return isinstance(rel, Join) and rel.kind == "INNER" and not _hashable(rel)

    tests = filter(is_test, side.branches[0].walk())
    return any(isinstance(rel, Aggregate) and rel.keys for test in tests for rel in test.walk())


def _sent(exchanges: Exchanges, join: Join, rows: Placed, side: int, pairs: list[Pair]) -> Placed:
    """A row whose null key can match nothing is dropped, or if it must be kept, goes anywhere.

    A key that may fail is not tested, as DuckDB could move that test beneath an earlier join.
    """
    strict = _keys([pair for pair in pairs if pair.operator == "="], side)
    is_kept = join.kind in _KEPT[side] or any(_may_fail_in(rows, x) for x in strict)
    if strict and not is_kept:
        rows = rows.map(lambda each: Filter([each], list(map(not_null, strict))))
    if side and join.kind in ("SEMI", "ANTI", "MARK"):
        rows = _with_fewer_repeats(rows, join)
    return exchanges.hashed(rows, _keys(pairs, side), is_kept and len(strict) == len(pairs))


def _may_fail_in(rows: Placed, x: Expr) -> bool:
    """Whether the value may fail, or any that it is made of within the same fragment."""

    def spelled_out(x: Expr, rel: Rel) -> Expr:
        if not isinstance(rel, Project):
            return x
        return function("error", x.type) if x.outgrows(rel.items) else x.given(rel.items)

    return any(may_fail(reduce(spelled_out, branch.walk(), x)) for branch in rows.branches)


def _with_fewer_repeats(rows: Placed, join: Join) -> Placed:
    """Where only a key's presence counts, a task sends it once. So no key of these rows is hot."""
    if join.rest or any(pair.operator not in EQUALITIES for pair in join.pairs):
        return rows
    computed = (pair.right for pair in join.pairs if not pair.right.is_column)
    if any(has_twins(column.type) for column in columns_in(computed)):
        return rows  # Rows that are equal may yet give different keys.
    return rows.map(
        lambda each: Aggregate([each], each.columns, {}, is_partial=True) if each.columns else each
    )


def _filter_by_keys(exchanges: Exchanges, large: Placed, rare: Placed) -> None:
    if large.origin is not None and rare.origin is not None:
        exchange = exchanges.made[large.origin]
        if not exchange.is_shared and exchange.filtered_by is None:
            exchange.filtered_by = rare.origin


def _hashed_in(exchanges: Exchanges, join: Join, left: Placed, right: Placed) -> Placed:
    """Each partition finds its own matches, and is told if any other has a row, or a null."""
    assert join.mark
    ((a, _, b),), fresh = join.pairs, exchanges.fresh
    if _ready(left, join.pairs, 0) != [0]:
        left = exchanges.hashed(left, [a], spreads_nulls=True)
    right = _with_fewer_repeats(right, join)
    right = exchanges.send(Exchange(right.branches, "hash", (b,), is_shared=True))
    part, is_full, found = (fresh("BOOLEAN") for _ in range(3))
    own = Aggregate([right.rel], [], {part: Call("bool_and", (not_null(b),), "BOOLEAN")})
    parts = exchanges.send(Exchange((replace(own, is_partial=True),), "broadcast")).rel
    summary = Aggregate([parts], [], {is_full: Call("bool_and", (part,), "BOOLEAN")})
    matched = replace(join, inputs=[left.rel, right.rel], mark=found)
    cases = "WHEN {0} THEN true WHEN {1} IS NULL OR ({1} AND {2} IS NOT NULL) THEN false"
    mark = Expr(f"(CASE {cases} END)", "BOOLEAN", (found, is_full, a))
    items = {column: column for column in left.rel.columns} | {join.mark: mark}
    return replace(left, branches=(Project([Join([matched, summary], "INNER", [], [])], items),))
