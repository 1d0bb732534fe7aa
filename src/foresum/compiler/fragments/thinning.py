"""Ways for tasks to each shrink a share of a hot key's rows, where one task must then see them all.

- Partial groups can be merged further.
- An aggregation by the key can run its first half in each share, with any joins beneath it.
- A right row of an ASOF join that wins among all also wins in any share that has it.
"""

from collections.abc import Sequence
from typing import NamedTuple

from foresum.compiler.carrying import carrier
from foresum.compiler.expressions import Expr, Namer, columns_in
from foresum.compiler.fragments.joins import copyable_sides
from foresum.compiler.fragments.partials import halves, is_mergeable
from foresum.compiler.fragments.reads import splittable
from foresum.compiler.tree import (
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Pair,
    Project,
    Received,
    Rel,
    Window,
    is_first,
)


class Thinned(NamedTuple):
    """The parts of a `Thinning`, as trees."""

    share: Rel
    is_alone: bool = False
    then: Rel | None = None


def thinned(fragment: Rel, rows: Received, senders: Sequence[Rel], fresh: Namer) -> Thinned | None:
    """`senders` are what the fragments that make those rows give."""
    uses = sum(isinstance(r, Received) and r.exchange == rows.exchange for r in fragment.walk())
    if uses > 1 or rows.is_whole or rows.relation in splittable(fragment):
        return None
    return (
        _merged(rows, senders, fresh)
        or _winners(fragment, rows, fresh)
        or _halved(fragment, rows, fresh)
    )


def _merged(rows: Received, senders: Sequence[Rel], fresh: Namer) -> Thinned | None:
    groups = [each for each in senders if isinstance(each, Aggregate) and each.is_partial]
    if len(groups) < len(senders) or any(each.calls != groups[0].calls for each in groups):
        return None
    calls = groups[0].calls
    partial, final, values = halves(calls, fresh)
    own = {call: column for column, call in calls.items()}
    names = {column: own[call] for column, call in partial.items()}
    keys = [column for column in rows.columns if column not in calls]
    merged = Aggregate([rows], keys, {column: call.given(names) for column, call in final.items()})
    return Thinned(Project([merged], {c: values.get(c, c) for c in rows.columns}), is_alone=True)


def _halved(fragment: Rel, rows: Received, fresh: Namer) -> Thinned | None:
    for rel in fragment.walk():
        if not (isinstance(rel, Aggregate) and rel.keys) or rel.is_partial or rel.sets:
            continue
        can_merge = all(is_mergeable(x) and not x.is_distinct for x in rel.calls.values())
        if can_merge and not rel.groupings and rows.relation in splittable(rel.inputs[0]):
            partial, final, values = halves(rel.calls, fresh)
            share = Aggregate(rel.inputs, rel.keys, partial, is_partial=True)
            merged = Aggregate([Received([], rows.exchange, share.columns, False)], rel.keys, final)
            whole = Project(
                [merged], {column: values.get(column, column) for column in rel.columns}
            )
            return Thinned(share, then=fragment.replacing(rel, whole))
    return None


def _winners(fragment: Rel, rows: Received, fresh: Namer) -> Thinned | None:
    for join in fragment.walk():
        if not (isinstance(join, Join) and join.is_asof and copyable_sides(join)):
            continue
        keys = _keys_in(rows, join.inputs[1], [pair.right for pair in join.pairs])
        if keys and all(carrier(column.type) == column.type for column in columns_in(keys)):
            pairs = [pair._replace(right=x) for pair, x in zip(join.pairs, keys, strict=True)]
            matched = Join([join.inputs[0], rows], "INNER", pairs, [], is_asof=True)
            winners = Project([matched], {fresh(x.type): x for x in keys})
            tests = [Pair(x, NULL_SAFE, column) for column, x in winners.items.items()]
            return Thinned(Join([rows, winners], "SEMI", tests, []))
    return None


def _keys_in(rows: Received, side: Rel, keys: list[Expr]) -> list[Expr] | None:
    """The keys in terms of the received rows, if the side has each of their values."""
    match side:
        case Project():
            return _keys_in(rows, side.inputs[0], [x.given(side.items) for x in keys])
        case Filter(inputs=[Window() as window]) if _keeps_one_of_each(side, window, keys):
            return _keys_in(rows, window.inputs[0], keys)
    return keys if side is rows else None


def _keeps_one_of_each(rel: Filter, window: Window, keys: list[Expr]) -> bool:
    numbers = [column for column, call in window.calls.items() if call.name == "row_number"]
    return set(keys) <= set(window.partition) and rel.conditions in ([is_first(c)] for c in numbers)
