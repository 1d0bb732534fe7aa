"""The manual's rules for ties and sums, in the parts of a query that one DuckDB runs whole.

Those are the parts over lookups, groups and stages' results. Their rows come in a fixed order, so
they need less than a fragment does: only to make the choices that a large table's leaf makes.
"""

from collections.abc import Callable, Container, Iterator
from dataclasses import replace
from functools import partial

from foresum.compiler.checking import everywhere, through
from foresum.compiler.determinism.choices import ENDS, EXTREMES, LISTS, exactly, sorted_afterwards
from foresum.compiler.determinism.order import Keys, sort_key, total
from foresum.compiler.determinism.running import without_sorted_frames
from foresum.compiler.determinism.sums import ExactSums
from foresum.compiler.determinism.windows import NUMBERING, RANKS, over_all_rows
from foresum.compiler.expressions import (
    Call,
    Expr,
    Namer,
    SortKey,
    both,
    columns_in,
    compared,
    function,
    not_null,
    only_if,
)
from foresum.compiler.fallible import may_fail
from foresum.compiler.guarding import with_filters_guarded, with_keys_in_joins, with_values_guarded
from foresum.compiler.lowering import Lowering
from foresum.compiler.pivoting import with_cells_grouped
from foresum.compiler.printer import tree_sql
from foresum.compiler.simplifying import with_few_filters
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Project,
    Rel,
    SetOperation,
    Sort,
    Subquery,
    Tree,
    Unnest,
    Window,
    keeping,
    numbered,
    showing,
)
from foresum.model.sql.types import FLOATS


def serial_sql(tree: Tree, rel: Rel) -> str:
    """The SQL of a relation that reads no large table. Its calls must have been settled."""

    def rule(rel: Rel) -> Rel:
        if not (isinstance(rel, Aggregate) and any(map(_is_of_floats, rel.calls.values()))):
            return rel
        sums = ExactSums(tree.fresh)
        return sums.apply(rel, lambda c: sums.value(c) if _is_of_floats(c) else sums.use(c))

    def lists(rel: Rel) -> Rel:
        if not (isinstance(rel, Window) and any(map(_is_open_set, rel.calls.values()))):
            return rel
        own = Lowering(tree.fresh)
        return own.apply(
            rel, lambda c: sorted_afterwards(c, own) if _is_open_set(c) else own.use(c)
        )

    ties = partial(with_ties_broken, fresh=tree.fresh)
    frames = partial(without_sorted_frames, fresh=tree.fresh, is_serial=True)
    cells = partial(with_cells_grouped, fresh=tree.fresh)
    rules: list[Callable[[Rel], Rel]] = [cells, ties, frames, lists, rule, with_few_filters]
    if tree.is_as_written:
        keys = partial(with_keys_in_joins, fresh=tree.fresh)
        rules += [with_filters_guarded, keys, with_values_guarded]
    return tree_sql(through(tree.under(rel), *map(everywhere, rules)))


def _is_open_set(call: Call) -> bool:
    return call.name in LISTS and call.is_distinct and not call.order


def _is_of_floats(call: Call) -> bool:
    return call.name in ("sum", "avg") and call.args[0].type in FLOATS


def with_ties_broken(rel: Rel, fresh: Namer, left_out: Container[Expr] = ()) -> Rel:
    """Rows that tie in a sort, or in a window that counts them, go by their keys and values."""
    if not isinstance(rel, Sort | Window):
        return rel
    if isinstance(rel, Window) and rel.partition and not rel.order:
        return _in_the_rows_order(rel, fresh)
    below, keys = _with_keys(rel.inputs[0])
    values = [column for column in rel.inputs[0].columns if column not in left_out]
    if isinstance(rel, Sort):
        return keeping(Sort([below], total(rel.order, keys + values)), rel.columns)
    order, counting, others = total(rel.order, keys or values), {}, {}
    for column, call in rel.calls.items():
        if not (rel.order and _tells_peers_apart(call)):
            others[column] = _first_present(call, order) if rel.order else call
        elif call.order and call.frame and call.frame.unit != "ROWS":  # Peers must stay peers.
            others[column] = replace(call, order=total((*call.order, *order), ()))
        else:
            counting[column] = call
    for calls, own in ((others, rel.order), (counting, order)):
        below = Window([below], calls, rel.partition, own) if calls else below
    return showing(below, rel.columns)


def _first_present(call: Call, order: Keys) -> Call:
    """An `any_value` that goes by the order, with no sort of each frame. Any other call is kept."""
    if call.name != "any_value" or call.order:
        return call
    (x,) = call.args
    only = both(call.filter, not_null(x))
    return Call("arg_min_null", (x, sort_key(order)), call.type, only, frame=call.frame)


def _in_the_rows_order(rel: Window, fresh: Namer) -> Rel:
    """DuckDB loses the order of a window's rows as it parts them, unless that is stated."""
    calls = {column: over_all_rows(call) for column, call in rel.calls.items()}
    counting = {c: call for c, call in calls.items() if _tells_peers_apart(call) and not call.order}
    if not counting:
        return rel
    below, places = _with_places(rel.inputs[0], fresh)
    if others := {column: call for column, call in rel.calls.items() if column not in counting}:
        below = Window([below], others, rel.partition, ())
    return showing(Window([below], counting, rel.partition, total((), places)), rel.columns)


def _with_places(rel: Rel, fresh: Namer) -> tuple[Rel, list[Expr]]:
    """The relation with some columns that give the order which its rows had before any window."""
    grouped, keys = _with_keys(rel)
    if keys:
        return grouped, keys
    if not _is_windowed(rel):
        return numbered(rel, place := fresh("BIGINT")), [place]
    below, places = _with_places(rel.inputs[0], fresh)
    return _passing_on(rel, below, places), places


def with_item_places(rel: Rel, fresh: Namer) -> tuple[Rel, list[Expr]]:
    """The relation with a column for the place of each item that its last steps unnest."""
    if not isinstance(rel, Project | Filter | Unnest):
        return rel, []
    below, places = with_item_places(rel.inputs[0], fresh)
    if not isinstance(rel, Unnest):
        return _passing_on(rel, below, places), places
    place = rel.position or fresh("BIGINT")
    return replace(rel, inputs=[below], position=place), [*places, place]


def _is_windowed(rel: Rel) -> bool:
    is_by_row = isinstance(rel, Project | Filter | Subquery)
    return _is_windowed(rel.inputs[0]) if is_by_row else isinstance(rel, Window)


def with_ties_fixed(tree: Tree) -> Tree:
    """Break ties before trimming, so that queries that read other columns take the same rows.

    DuckDB would not run a column that is not read, so one that fails must not fail the sort. It is
    tried unless a union, a CTE, a sort or a window lies between. Any other cast of text takes no
    part, and nor do the values of groups, which their keys tell apart.
    """
    parts = (part for rel in tree.walk() for x in rel.reads for part in x.walk())
    risky = tree.resting_on(x for x in parts if x.name == "cast" and x.args[0].type == "VARCHAR")
    # A leaf writes a subquery or a window in place of its column, and TRY takes neither.
    barred = tree.resting_on(
        column
        for rel in tree.walk()
        if isinstance(rel, Subquery | Window)
        for column in ([rel.column] if isinstance(rel, Subquery) else rel.calls)
    )

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Sort | Window):
            return rel
        if _has_own_keys(rel.inputs[0]):
            return with_ties_broken(rel, tree.fresh, rel.inputs[0].columns)
        below, tried = _with_tries(rel.inputs[0], tree.fresh, barred)
        fixed = with_ties_broken(rel.over(below), tree.fresh, {*risky, *tried})
        return showing(fixed, rel.columns) if tried else fixed

    return tree.rewritten(rule)


def _with_tries(rel: Rel, fresh: Namer, barred: set[Expr]) -> tuple[Rel, dict[Expr, Expr]]:
    """Each column that a projection may fail to make is followed by one that is null there."""
    if isinstance(rel, Filter | Join | Subquery | Unnest):
        sides = [_with_tries(each, fresh, barred) for each in rel.inputs[: _passed_inputs(rel)]]
        rel = rel.over(*(side for side, _ in sides), *rel.inputs[len(sides) :])
        return rel, {column: x for _, own in sides for column, x in own.items()}
    if not isinstance(rel, Project):
        return rel, {}
    (below, known), items, tried = _with_tries(rel.inputs[0], fresh, barred), {}, {}
    for column, x in rel.items.items():
        items[column], safe = x, x.given(known)
        can_try = not any(part.name == "error" or part in barred for part in x.walk())
        if can_try and (safe != x or may_fail(x)):
            tried[column] = fresh(column.type)
            items[tried[column]] = Expr("TRY({})", x.type, (safe,), "TRY")
    return Project([below], items), tried


def _passed_inputs(rel: Rel) -> int:
    """How many of its inputs give it their columns."""
    return 1 + (isinstance(rel, Join) and rel.kind not in ("SEMI", "ANTI", "MARK"))


def _with_keys(rel: Rel) -> tuple[Rel, list[Expr]]:
    """If the relation's rows are groups: it with the columns of their keys, and those columns."""
    if not isinstance(rel, Project | Filter | Window | Subquery):
        return rel, rel.keys if isinstance(rel, Aggregate) else []
    below, keys = _with_keys(rel.inputs[0])
    return _passing_on(rel, below, keys), keys


def _has_own_keys(rel: Rel) -> bool:
    """Whether no two of its rows have the same keys, as two grouping sets' rows may."""
    if isinstance(rel, Project | Filter | Window | Subquery):
        return _has_own_keys(rel.inputs[0])
    return isinstance(rel, Aggregate) and bool(rel.keys) and not rel.sets


def _passing_on(rel: Rel, below: Rel, columns: list[Expr]) -> Rel:
    if isinstance(rel, Project):
        rel = replace(rel, items=rel.items | {column: column for column in columns})
    return rel.over(below, *rel.inputs[1:])


def _tells_peers_apart(call: Call) -> bool:
    """Whether more sort keys would settle its ties, and change nothing else."""
    assert call.frame
    if call.name in RANKS or call.frame.exclusion:
        return False
    ends = call.frame.start.sql, call.frame.end.sql
    is_first = call.name == "first_value" and ends == ("UNBOUNDED PRECEDING", "CURRENT ROW")
    is_counting = call.name in NUMBERING or call.frame.unit == "ROWS"
    return is_counting or (is_first and not call.ignores_nulls)


def settle_calls(tree: Tree) -> Tree:
    """Make the `approx_*` calls exact, and give an order to those that mind one.

    Over a large table's rows the leaf does both, but not for calls that must take the same row.
    A second pass keeps the meaning.
    """

    def rule(rel: Rel) -> Rel:
        if not isinstance(rel, Aggregate | Window):
            return rel
        if not any(call.name.startswith(_OPEN) for call in rel.calls.values()):
            return rel
        is_leaf = isinstance(rel, Aggregate) and tree.has_large_rows(rel.inputs[0])
        calls = rel.calls if is_leaf else {c: _chosen(call, rel) for c, call in rel.calls.items()}
        for family in _families(calls):
            if _needs_order(tree, rel, list(family.values()), is_leaf):
                calls = calls | _in_one_order(family)
        rel, lowering = replace(rel, calls=calls), Lowering(tree.fresh)
        if (
            is_leaf
            or tree.has_summary
            or not any(call.name.startswith("approx_") for call in calls.values())
        ):
            return rel
        return lowering.apply(rel, lambda call: exactly(call, lowering) or lowering.use(call))

    return tree.rewritten(rule)


_OPEN = ("approx_", "any_value", "mode", *ENDS, *EXTREMES, *LISTS)


def _chosen(call: Call, rel: Rel) -> Call:
    """Of several values that would do, the least is taken."""
    if call.name == "mode":
        return replace(call, order=total(call.order, call.args))
    is_open = not (call.order or (isinstance(rel, Window) and rel.order))
    return replace(call, name="min") if call.name == "any_value" and is_open else call


def _families(calls: dict[Expr, Call]) -> Iterator[dict[Expr, Call]]:
    """The lists, and the picks, that see their rows in the same order.

    DuckDB hands such calls their rows in step, so two lists pair up, and two picks are of one row.
    Two FILTERs may keep the same rows however they are written, so calls that have one go together.
    """
    found: dict[object, dict[Expr, Call]] = {}
    for column, call in calls.items():
        order = _as_first(call).order
        if call.name in LISTS or (order and _as_first(call).name in (*ENDS, "any_value")):
            alike = call.name in LISTS, call.name == "last", order, bool(call.filter), call.frame
            is_alone = call.is_distinct or not columns_in(call.args[:1])
            found.setdefault(column if is_alone else alike, {})[column] = call
    return iter(found.values())


def _needs_order(tree: Tree, rel: Rel, family: list[Call], is_leaf: bool) -> bool:
    first, (rows,) = family[0], rel.inputs
    are_several = len({call.args[0] for call in family}) > 1
    is_stated = any(call.order for call in family)
    if first.name not in LISTS:  # An aggregation of a large table's groups is folded too.
        return (is_stated and not is_leaf) or (are_several and tree.reads_large(rows))
    if isinstance(rel, Window) or (is_leaf and not are_several):
        return False
    if is_stated or comes_from(rows, Sort):
        return is_stated
    return is_leaf or not (are_several or (comes_from(rows, Unnest) and not first.is_distinct))


def comes_from(rel: Rel, kind: type[Rel]) -> bool:
    """Whether the relation passes on the rows of such an operator, and so may have their order."""
    if isinstance(rel, Aggregate) or (isinstance(rel, SetOperation) and "ALL" not in rel.operator):
        return isinstance(rel, kind)
    inputs = rel.inputs[:1] if isinstance(rel, Subquery) else rel.inputs
    return isinstance(rel, kind) or any(comes_from(each, kind) for each in inputs)


def _in_one_order(family: dict[Expr, Call]) -> dict[Expr, Call]:
    """Tied rows go by all the family's values. Each counts only in the rows that its calls see."""
    filters: dict[Expr, dict[Expr | None, None]] = {}
    for call in family.values():
        filters.setdefault(call.args[0], {})[call.filter] = None

    def keys(own: Expr | None) -> Iterator[SortKey]:
        for x, seen in filters.items():
            either = None
            for each in () if own in seen else filter(None, seen):
                either = compared(either, "OR", each) if either else each
            if columns_in([x]):
                yield SortKey(only_if(either, x))

    def ordered(call: Call) -> Call:
        first = _as_first(call)
        return replace(first, order=total((*first.order, *keys(call.filter)), ()))

    return {column: ordered(call) for column, call in family.items()}


def _as_first(call: Call) -> Call:
    """An `arg_min` or its like as the `first` in an order. Any other call is left as it is."""
    if call.name not in EXTREMES or call.args[2:] or call.frame or call.order or call.is_distinct:
        return call
    x, by = call.args
    only = both(both(call.filter, not_null(by)), None if "null" in call.name else not_null(x))
    key = by if columns_in([by]) else function("coalesce", by.type, by)  # No literal is a sort key.
    order = (SortKey(key, f"{'DESC' if 'max' in call.name else 'ASC'} NULLS LAST"),)
    return Call("first", (x,), call.type, only, order=order)
