"""Split an operator into a partial one, which runs before an exchange, and a final one."""

from dataclasses import replace
from typing import NamedTuple

from foresum.compiler.expressions import (
    Call,
    Expr,
    Namer,
    both,
    cast,
    columns_in,
    compared,
    constant,
    not_null,
    only_if,
)
from foresum.compiler.fragments.banding import by_bands, can_band
from foresum.compiler.lowering import Lowering
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Project,
    Rel,
    Scan,
    SetOperation,
    Tree,
    Window,
    adding,
    keeping,
)
from foresum.compiler.trimming import trim

_MERGES = dict.fromkeys(("count", "count_star", "count_if", "sum"), "sum") | {
    name: name for name in ("min", "max", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor")
}
_PICKS = {"arg_min_null": "min", "arg_max_null": "max"}
"""In a settled tree, rows that tie under one of these have the same value."""
_BANDED_ROWS = 1 << 16
"""For each column with a quantile. Fewer rows are not worth the fragments that bands take."""
_KEPT_VALUES = 1 << 23
"""Of all such columns. One task would keep each value for each quantile, and could not spill."""
_COLUMNS_A_SCAN = 32
"""Each that is counted with DISTINCT has a grouping set, and one call can tell only 63 apart."""
_VALUES_A_TASK = 1 << 26
"""Columns that go whole to a task are dealt to several, each of which takes about so many."""
_READ_AGAIN = Scan, Project, Filter, Join, SetOperation, Window, Aggregate


class Halves(NamedTuple):
    partial: dict[Expr, Call]
    final: dict[Expr, Call]
    values: dict[Expr, Expr]
    """The value of each original call, in terms of the final ones."""


def is_mergeable(call: Call) -> bool:
    if call.order or (call.is_distinct and call.name not in ("count", "sum")):
        return False
    return call.name in _PICKS or (call.name in _MERGES and len(call.args) <= 1)


def can_split(rel: Aggregate) -> bool:
    """Two grouping sets that are alike could not be told apart after an exchange."""
    sets = rel.sets or [rel.keys]
    return len(set(map(frozenset, sets))) == len(sets) and all(
        map(is_mergeable, rel.calls.values())
    )


def halves(calls: dict[Expr, Call], fresh: Namer, only: Expr | None = None) -> Halves:
    """The final calls read only the partial groups for which `only` holds."""
    partial, final, values = Lowering(fresh), Lowering(fresh), {}
    for column, call in calls.items():
        part = partial.use(call)
        if call.name in _PICKS:
            key = partial.use(
                Call(_PICKS[call.name], call.args[1:], call.args[1].type, call.filter)
            )
            merge = Call(call.name, (part, key), call.type, both(only, not_null(key)))
        else:
            is_count = _MERGES[call.name] == "sum" and call.type == "BIGINT"
            merge = Call(_MERGES[call.name], (part,), "HUGEINT" if is_count else call.type, only)
        value = final.use(merge)
        if call.name in ("count", "count_star"):
            value = Expr("coalesce({}, 0)", value.type, (value,))
        values[column] = cast(value, call.type)
    return Halves(partial.calls, final.calls, values)


def without_distinct(rel: Aggregate, fresh: Namer) -> Rel:
    """Two aggregations. The first also groups by each DISTINCT argument, in a set of its own."""
    arguments: dict[Expr, Expr] = {}
    counted = {}
    for column, call in rel.calls.items():
        if call.is_distinct:
            x = only_if(call.filter, call.args[0])
            own = arguments.setdefault(x, fresh(x.type))
            counted[column] = replace(call, args=(own,), filter=None, is_distinct=False)
    below = adding(rel.inputs[0], {column: x for x, column in arguments.items()})
    extra, marks, sets, only = list(arguments.values()), dict(rel.groupings), None, None
    if rel.sets:
        marks[fresh("BIGINT")] = rel.keys
    keys = [*rel.keys, *marks]
    plain = {column: call for column, call in rel.calls.items() if column not in counted}
    if rel.sets or extra[1:]:
        tails = [[x] for x in extra] + [[]] * bool(plain or rel.sets)
        sets = [each + tail for each in rel.sets or [rel.keys] for tail in tails]
        marks[which := fresh("BIGINT")] = extra
        only = Expr(f"({{}} = {2 ** len(extra) - 1})", "BOOLEAN", (which,))
    partial, final, values = halves(plain, fresh, only)
    inner = Aggregate([below], rel.keys + extra, partial, sets, marks)
    outer = Aggregate([inner], keys, final | counted)
    return Project([outer], {column: values.get(column, column) for column in rel.columns})


def with_mergeable_apart(rel: Aggregate, tree: Tree, rows: float) -> Rel | None:
    """For a total over a large table that one task must take, as a quantile is. The calls that
    read other columns are taken in further scans, so that those columns need not go to it.
    Over many `rows`, the quantiles that can be are found by bands."""
    (source,), rest = rel.inputs, [call for call in rel.calls.values() if not is_mergeable(call)]
    is_plain = all(isinstance(each, _READ_AGAIN) for each in source.walk())
    if rel.keys or rel.sets or not (rest and is_plain and tree.reads_large(rel)):
        return None
    banded: dict[Expr, dict[Expr, Call]] = {}
    for column, call in rel.calls.items():
        if can_band(call):
            banded.setdefault(call.args[0], {})[column] = call
    is_much = rows > _BANDED_ROWS * len(banded) or rows * len(banded) > _KEPT_VALUES
    banded = banded if is_much else {}
    left = {c: call for c, call in rel.calls.items() if not (banded and can_band(call))}
    rest = [call for call in left.values() if not is_mergeable(call)]
    brought = list(dict.fromkeys(columns_in(x for call in rest for x in call.reads)))
    width = max(1, int(_VALUES_A_TASK / max(1, rows)))
    scans = {column: place // width for place, column in enumerate(brought)}
    others, first = [column for column in source.columns if column not in scans], len(brought) + 1
    scans |= {column: first + place // _COLUMNS_A_SCAN for place, column in enumerate(others)}
    parts: dict[int, dict[Expr, Call]] = {}
    for column, call in left.items():
        scan = max((scans.get(each, 0) for each in columns_in(call.reads)), default=0)
        # Beside a DISTINCT, an extreme would be kept for each value, and a text's cannot spill.
        parts.setdefault(-scan if call.is_distinct and scan >= first else scan, {})[column] = call
    if len(parts) == 1 and not banded:
        return None
    totals = [by_bands(source, x, calls, tree.fresh) for x, calls in banded.items()]
    for calls in parts.values():
        read = columns_in(x for call in calls.values() for x in call.reads)
        totals.append(Aggregate([keeping(source, list(read))], [], calls))
    joined = Project([_side_by_side(totals)], {column: column for column in rel.columns})
    return trim(tree.under(joined)).root


def _side_by_side(totals: list[Rel]) -> Rel:
    """Each has one row. A chain of hundreds of joins would be too deep to print."""
    half = len(totals) // 2
    sides = map(_side_by_side, (totals[:half], totals[half:]))
    return Join(list(sides), "INNER", [], []) if half else totals[0]


def top_rows(rel: Filter) -> dict[Window, Expr]:
    """The window beneath, if the filter keeps only each partition's first rows, and a test of that.

    A row that fails the test in any share of the rows fails it in the whole.
    """
    window, conditions = rel.inputs[0], rel.conditions
    while isinstance(window, Project):
        conditions = [x.given(window.items) for x in conditions]
        window = window.inputs[0]
    if isinstance(window, Window) and len(window.calls) == 1:
        ((number, call),) = window.calls.items()
        for x in conditions if call.name in ("row_number", "rank", "dense_rank") else ():
            if x.name in ("=", "<", "<=") and (x.args[0], x.args[1].name) == (number, "constant"):
                return {window: compared(number, "<=", x.args[1])}
    return {}


def row_by_row(rel: Rel) -> Rel | None:
    """If this is a partial aggregation by keys, the same with each row as a group of its own."""
    if not (isinstance(rel, Aggregate) and rel.is_partial and rel.keys) or rel.groupings:
        return None
    items = {column: cast(_of_one_row(call), call.type) for column, call in rel.calls.items()}
    return Project(rel.inputs, {key: key for key in rel.keys} | items)


def _of_one_row(call: Call) -> Expr:
    x = only_if(call.filter, call.args[0] if call.args else constant("1", "INTEGER"))
    return not_null(x) if call.name in ("count", "count_star") else x
