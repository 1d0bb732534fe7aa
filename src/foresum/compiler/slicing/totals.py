"""Cuts a query at its outer aggregation, and rewrites all below that to give totals by batch."""

from collections.abc import Mapping
from dataclasses import replace
from itertools import product
from math import inf, isnan
from typing import NamedTuple

from foresum.compiler.expressions import (
    Call,
    Expr,
    SortKey,
    both,
    cast,
    columns_in,
    constant,
    escaped,
    not_null,
    only_if,
    values_of,
)
from foresum.compiler.series import Listed
from foresum.compiler.slicing.absence import empty_where
from foresum.compiler.slicing.amounts import Amount
from foresum.compiler.slicing.edges import UNITS, Core, edge_totals
from foresum.compiler.slicing.grids import Grid, grid_of
from foresum.compiler.slicing.histograms import end_buckets, summed_by
from foresum.compiler.slicing.locality import Ask, KeyFacts, Local, Localizer, NoSlice, Unbounded
from foresum.compiler.slicing.series import Origin, Tracer
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Limit,
    Project,
    Rel,
    SetOperation,
    Sort,
    Tree,
    Window,
)
from foresum.model import plan as model
from foresum.model.sql.types import is_numeric
from foresum.model.table import Column

BATCH_BITS = 4
"""A slice's keys are cut into `2**BATCH_BITS` batches, by another hash."""
MOST_CELLS = 60_000
"""The totals have no more rows × columns, so that they come in one message."""
_ONE = constant("CAST(1 AS DOUBLE)", "DOUBLE")
_ROWS = Call("count_star", (), "BIGINT")


class Outer(NamedTuple):
    """The query's outer aggregation, and all that is above it."""

    names: list[str]
    """The totals have these columns."""
    most_rows: int
    """If the totals have so many rows, some may be missing."""
    plan: model.Plan
    """It is over a table that does not exist. Its aggregate i is of the column `x{i}`, in the rows
    where the column `f{i}` is true."""
    amounts: dict[str, Amount]
    """By column of that table, for the rows of one key in one group."""
    key_rows: float
    """The most that one key adds to one group's `_rows`."""
    counts_keys: bool
    """Whether a key adds from 0 to 1 to every aggregate, however many its rows."""
    origins: dict[str, Origin]
    """A series has a further column for each key whose values the summaries can list."""
    groups_sql: str
    """Or it may have this query, which gives the most groups that there can be."""
    buckets: tuple[int, int] | None = None
    """Of a histogram, the first and last of those groups. A heavy key may be in any other."""
    grid: Grid | None = None
    """Or this may list them."""
    period: int | None = None
    """The place of a series' key whose first values `edge_totals` can count."""
    has_last_edge: bool = False
    """Whether it can count the last values too."""

    @property
    def knows_groups(self) -> bool:
        """Whether a slice may be able to show that it has missed no group."""
        return bool(len(self.origins) == len(self.plan.keys) or self.groups_sql or self.grid)


class _Measure(NamedTuple):
    function: model.Function
    type: str
    value: Expr
    """It is null in the rows that do not count."""
    is_distinct: bool
    amount: Amount
    rows: float


class _Arm(NamedTuple):
    """One of the query's outer aggregations. There are several only if none has keys."""

    rows: Local
    keys: list[Expr]
    measures: dict[int, _Measure]


def goes_by(tree: Tree, keys: Mapping[str, str]) -> bool:
    """Raises `NoSlice` unless each value of these columns adds to the answer on its own.

    It says whether the query only counts them, as `Outer.counts_keys` does.
    """
    (blind := _blind_reader(tree, keys)).values(tree.root)
    if not (measures := [x for arm in blind.arms for x in arm.measures.values()]):
        raise NoSlice("the query lists values, and aggregates nothing")
    return all(x.rows == 1 and 0 <= x.amount.low <= x.amount.high <= 1 for x in measures)


def measures_by(tree: Tree, keys: Mapping[str, str]) -> list[int]:
    """Gives the places of the outputs that slices of these keys would estimate."""
    values = (blind := _blind_reader(tree, keys)).values(tree.root)
    return [i for i, x in enumerate(tree.root.columns) if blind.is_measure(values[x])]


def _blind_reader(tree: Tree, keys: Mapping[str, str]) -> "_Reader":
    facts = {table: KeyFacts(key, has_nulls=False) for table, key in keys.items()}
    return _Reader(Localizer(tree, facts))


def slice_tree(
    tree: Tree, facts: Mapping[str, KeyFacts], time_zone: str, ask: Ask | None = None
) -> tuple[Tree, Outer]:
    """The new tree gives `_batch` and the columns that `fold.groups` would, for any slice of keys.

    Raises `NoSlice` unless the query goes by these keys, and what one can add is bounded.
    """
    counts_keys = goes_by(tree, {name: x.column for name, x in facts.items()})
    if counts_keys:  # its bounds must then hold for the heavy keys too
        facts = {name: KeyFacts(x.column, has_nulls=x.has_nulls) for name, x in facts.items()}
    reader = _Reader(localizer := Localizer(tree, facts, None if counts_keys else ask))
    values, arms = reader.values(tree.root), reader.arms
    measures = [measure for arm in arms for measure in arm.measures.values()]
    is_distinct = counts_keys and any(measure.is_distinct for measure in measures)
    key_rows = 1.0 if is_distinct else sum(arm.rows.rows_by(arm.keys) for arm in arms)
    amounts = {f"x{i}": measure.amount for i, measure in enumerate(measures)}
    amounts |= {f"f{i}": Amount(0, 1, measure.rows) for i, measure in enumerate(measures)}
    if key_rows > 2**60 or any(x.mass == inf or isnan(sum(x)) for x in amounts.values()):
        raise Unbounded("the most that one key can add is not known")
    outputs = [
        model.Output(name, cast(values[x], kind).sql, reader.is_measure(values[x]))
        for x, (name, kind) in zip(
            tree.root.columns, ((c.name, c.type) for c in tree.columns), strict=True
        )
    ]
    keys = {f"g{i}": x for i, x in enumerate(arms[0].keys)}
    has_series = Listed(tree).is_series(arms[0].keys)
    tracer = Tracer(tree, facts)
    groups_sql = tracer.count_of(arms[0].keys) if has_series else ""
    if buckets := reader.buckets:
        groups_sql = f"SELECT {buckets[1] - buckets[0] + 1}"
    if reader.is_list:
        has_series, groups_sql = True, f"SELECT {len(arms)}"
    origins = {n: own for n, x in keys.items() if has_series and (own := tracer.origin_of(x, n))}
    plan = model.Plan(
        "",
        (*amounts, *origins),
        " AND ".join(x for each in origins.values() for x in each.conditions) or None,
        tuple(
            model.Key(origins[n].key if n in origins else model.UNKNOWN_KEY, x.type)
            for n, x in keys.items()
        ),
        tuple(
            model.Aggregate(each.function, f't."x{i}"', "DOUBLE", each.type, f't."f{i}"')
            for i, each in enumerate(measures)
        ),
        tuple(outputs),
        " AND ".join(x.sql for x in reader.having) or None,
        tuple(model.Order(x.sql, "DESC" in way, "FIRST" in way) for x, way in reader.order),
        *((reader.cut.count, reader.cut.offset) if reader.cut else (None, 0)),
        time_zone=time_zone,
        is_series=has_series,
        has_windows=reader.has_windows,
    )
    ctes = tree.ctes | {number: local.rel for number, local in localizer.ctes.items()}
    totals, most = _totals(replace(tree, ctes=ctes), arms, is_distinct)
    names = [column.name for column in totals.columns]
    outer = Outer(names, most, plan, amounts, key_rows, counts_keys, origins, groups_sql, buckets)
    if has_series and not outer.knows_groups:
        outer = outer._replace(grid=grid_of(tracer, arms[0].rows.rel, arms[0].keys))
    times = (i for i, (name, x) in enumerate(keys.items()) if name in origins and x.type in UNITS)
    for last, period in product((0, None), times):
        if edge_totals(totals, period, Core(0, last), time_zone):
            return totals, outer._replace(period=period, has_last_edge=last is not None)
    return totals, outer


class _Reader:
    """Reads what lies above the outer aggregation, as expressions over `k{i}` and `a{i}`."""

    def __init__(self, localizer: Localizer) -> None:
        self._localizer = localizer
        self.arms: list[_Arm] = []
        self.having: list[Expr] = []
        self.order: tuple[SortKey, ...] = ()
        self.cut: Limit | None = None
        self.has_windows = self.is_list = False
        """A *list* has a row for each arm, as a funnel's steps do under UNION ALL."""
        self.buckets: tuple[int, int] | None = None

    def is_measure(self, x: Expr) -> bool:
        """A window over keys alone is one too, as it turns on which groups there are."""
        return any(part.name in ("aggregate", "window") for part in x.walk())

    def values(self, rel: Rel) -> dict[Expr, Expr]:
        if isinstance(rel, Aggregate) and not rel.sets and not rel.groupings:
            return self._aggregate(rel)
        if isinstance(rel, SetOperation) and rel.operator == "UNION ALL" and not self.arms:
            return self._list(rel)
        if not isinstance(rel, Project | Filter | Sort | Limit | Window) and not _is_product(rel):
            raise NoSlice("the query does not end in one aggregation")
        below = {column: x for each in rel.inputs for column, x in self.values(each).items()}
        if any(x.outgrows(below) for x in rel.reads):
            raise NoSlice("its values are too long to write out")
        if isinstance(rel, Project):
            return {column: x.given(below) for column, x in rel.items.items()}
        if self.cut or (isinstance(rel, Join) and any(arm.keys for arm in self.arms)):
            raise NoSlice("the query does not end in one aggregation")
        if isinstance(rel, Window):
            return below | self._window(rel, below)
        if isinstance(rel, Filter):
            if self.has_windows:
                raise NoSlice("it filters its groups by a window")
            self.having += [x.given(below) for x in rel.conditions]
        if isinstance(rel, Sort | Limit) and rel.order:
            self.order = tuple(SortKey(x.given(below), way) for x, way in rel.order)
        if isinstance(rel, Limit):
            if not self.order:
                raise NoSlice("a LIMIT has no ORDER BY")
            self.cut = rel
        return below

    def _list(self, rel: SetOperation) -> dict[Expr, Expr]:
        """Each arm's number becomes its group's key."""
        rows = [
            [x.given(values) for x in arm]
            for values, arm in zip(map(self.values, rel.inputs), rel.arms, strict=True)
        ]
        is_plain = not (
            self.having or self.cut or self.has_windows or any(a.keys for a in self.arms)
        )
        if not is_plain or len(self.arms) != len(rows):
            raise NoSlice("the query does not end in one aggregation")
        numbers = [constant(str(number), "INTEGER") for number in range(len(rows))]
        self.arms[:] = (arm._replace(keys=[n]) for arm, n in zip(self.arms, numbers, strict=True))
        self.is_list, self.order = True, ()
        form = "".join(f"WHEN k0 = {number.sql} THEN {{}} " for number in numbers[:-1])
        places = zip(rel.outputs, zip(*rows, strict=True), strict=True)
        return {c: Expr(f"(CASE {form}ELSE {{}} END)", c.type, xs) for c, xs in places}

    def _window(self, rel: Window, below: dict[Expr, Expr]) -> dict[Expr, Expr]:
        """Bounds allow for what a key adds to one group, so it may be in only one."""
        if any(call.name != "sum" for call in rel.calls.values()) or self.having:
            raise NoSlice("it has a window that depends on which groups there are")
        if sum(arm.rows.rows for arm in self.arms) > 1:
            raise NoSlice("it has a window over groups that share their keys")
        if any(self.is_measure(x.given(below)) for x in (*rel.partition, *values_of(rel.order))):
            raise NoSlice("it has a window that goes by an estimate")
        self.has_windows, values = True, {}
        by = ", ".join(x.given(below).sql for x in rel.partition)
        order = ", ".join(f"{x.given(below).sql} {way}" for x, way in rel.order)
        by, order = by and f"PARTITION BY {by}", order and f"ORDER BY {order}"
        for column, call in rel.calls.items():
            assert call.frame
            if len(columns_in(call.reads)) > 1 or call.filter or call.is_distinct or call.order:
                raise NoSlice("it has a window that is no plain sum")
            over = escaped(f"{by} {order} {call.frame.sql}")
            values[column] = Expr(
                f"sum({{}}) OVER ({over})", column.type, (call.args[0].given(below),), "window"
            )
        return values

    def _aggregate(self, rel: Aggregate) -> dict[Expr, Expr]:
        rows, first = self._localizer.of(rel.inputs[0]), sum(len(a.measures) for a in self.arms)
        calls, summed = list(rel.calls.values()), {c: summed_by(rel, c) for c in rel.calls.values()}
        calls += [_ROWS] * (any(summed.values()) and _ROWS not in calls)
        measures = {i: _measure(call, rows, rel.keys) for i, call in enumerate(calls, first)}
        if any(map(rows.is_key_or_null, rel.keys)):
            raise NoSlice("it has a group for each key")
        self.arms.append(_Arm(rows, rel.keys, measures))
        self.buckets = end_buckets(rel, rows.amount(rel.keys[0])) if rel.keys else None
        values = {key: Expr(f"k{i}", key.type) for i, key in enumerate(rel.keys)}
        for i, (column, call) in enumerate(rel.calls.items(), first):
            value = Expr(f"a{i}", column.type, name="aggregate")
            if buckets := summed[call]:
                count = Expr(f"a{first + calls.index(_ROWS)}", _ROWS.type, name="aggregate")
                parts = buckets.is_inner.given(values), values[buckets.key], count, value
                value = Expr("(CASE WHEN {} THEN ({} * {}) ELSE {} END)", value.type, parts, "CASE")
            if call.name != "count_if" and (is_empty := empty_where(rel, call)):
                none = "0" if call.name.startswith("count") else "NULL"
                form = f"(CASE WHEN {{}} THEN {none} ELSE {{}} END)"
                value = Expr(form, column.type, (is_empty.given(values), value), "CASE")
            values[column] = value
        return values


def _is_product(rel: Rel) -> bool:
    return isinstance(rel, Join) and rel.kind == "INNER" and not (rel.pairs or rel.rest)


def _measure(call: Call, local: Local, keys: list[Expr]) -> _Measure:
    rows, only = local.rows_by(keys), call.filter
    match call.name, call.is_distinct, call.args:
        case "count", True, (x,) if local.is_key_or_null(x):
            return _Measure("count", call.type, only_if(only, x), True, Amount(1, 1, 1), 1)
        case "sum" | "avg", False, (x,) if is_numeric(x.type):
            value, amount = only_if(only, cast(x, "DOUBLE")), local.amount(x).in_rows(rows)
            return _Measure(
                "sum" if call.name == "sum" else "avg", call.type, value, False, amount, rows
            )
        case "count", False, (x,):
            only = both(only, not_null(x))
        case "count_if", False, (x,):
            value = only_if(only, cast(x, "DOUBLE"))  # as a sum is, it is null over no values
            return _Measure("sum", call.type, value, False, Amount(0, 1, rows), rows)
        case name, _, _ if name != "count_star":
            raise NoSlice(f"a slice of keys cannot bound {'a distinct ' * call.is_distinct}{name}")
    return _Measure("count", call.type, only_if(only, _ONE), False, Amount(1, 1, rows), rows)


def _totals(tree: Tree, arms: list[_Arm], counts_keys: bool) -> tuple[Tree, int]:
    fresh, measures = tree.fresh, {i: x for arm in arms for i, x in arm.measures.items()}
    kind = arms[0].rows.key.type if len({arm.rows.key.type for arm in arms}) == 1 else "HUGEINT"
    blanks = {i: cast(constant("NULL", ""), x.value.type) for i, x in measures.items()}
    values = [
        [cast(rows.key, kind), *keys, *(own[i].value if i in own else blanks[i] for i in measures)]
        for rows, keys, own in arms
    ]
    columns, inputs = [fresh(x.type) for x in values[0]], [arm.rows.rel for arm in arms]
    rel: Rel = Project(inputs, dict(zip(columns, values[0], strict=True)))
    if arms[1:]:
        rel = SetOperation(inputs, "UNION ALL", columns, values)
    key, keys, batch = columns[0], columns[1 : -len(measures)], fresh("UTINYINT")
    number = Expr(f"CAST(hash({{}}) >> {64 - BATCH_BITS} AS UTINYINT)", batch.type, (key,), "hash")
    rel = Project([rel], {batch: number} | {column: column for column in columns})

    same = dict(zip(values[0][::-1], columns[::-1], strict=True))  # so equal calls are made once
    arguments = (columns if arms[1:] else [same[x] for x in values[0]])[-len(measures) :]
    every = Call("count", (key,), "BIGINT", is_distinct=True)
    calls = {"_rows": every if counts_keys else _ROWS}
    for (i, measure), x in zip(measures.items(), arguments, strict=True):
        calls[f"a{i}"] = count = Call("count", (x,), "BIGINT", is_distinct=measure.is_distinct)
        if measure.function != "count":
            calls |= {f"a{i}": Call(measure.function, (x,), "DOUBLE"), f"n{i}": count}
    named = {"_batch": batch} | {f"k{i}": column for i, column in enumerate(keys)}
    named |= {name: fresh(call.type) for name, call in calls.items()}
    rel = Aggregate([rel], [batch, *keys], {named[name]: call for name, call in calls.items()})
    most = MOST_CELLS // len(named)
    root = Project([Limit([rel], most)], {fresh(x.type): x for x in named.values()})
    return replace(tree, root=root, columns=[Column(n, x.type) for n, x in named.items()]), most
