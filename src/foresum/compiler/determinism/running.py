"""Running aggregates that mind the order of their values, at a cost that grows with the rows.

A window's call that has an ORDER BY of its own makes DuckDB sort the whole frame for every row. So
the calls that were given one only to be repeatable are worked out here from ones that need none.
"""

from collections.abc import Callable
from dataclasses import replace

from foresum.compiler.determinism.choices import unsigned
from foresum.compiler.determinism.order import Keys, sort_key, total
from foresum.compiler.determinism.windows import NUMBERING, RANKS
from foresum.compiler.expressions import (
    Call,
    Expr,
    Frame,
    Namer,
    SortKey,
    cast,
    columns_in,
    constant,
    not_null,
    only_if,
    values_of,
)
from foresum.compiler.tree import Rel, Sort, Window, adding, keeping, numbered, showing

_RADIX, _LEVELS = 8, 11
"""A product is multiplied so many factors at a time, so often. No task holds a longer partition."""
_HERE = Expr("CURRENT ROW", "")
_WHOLE = Frame("ROWS", Expr("UNBOUNDED PRECEDING", ""), Expr("UNBOUNDED FOLLOWING", ""))
_UNIT = f"{2**52}e0"
_TERM = f"({{0}} * log2(greatest({{0}}, 1)) * {_UNIT})::HUGEINT"
_SPREAD = "(({2} - {1} * {1} / {0}) / {0})"
_THIRD = "(({3} - 3 * {2} * {1} / {0} + 2 * pow({1}, 3) / pow({0}, 2)) / {0})"
_FOURTH = (
    "(({4} - 4 * {3} * {1} / {0} + 6 * {2} * pow({1} / {0}, 2) - 3 * pow({1}, 4) / pow({0}, 3))"
    f" / {{0}} / pow({_SPREAD}, 2))"
)
_UNBIASED = "({0} - 1) / ({0} - 2) / ({0} - 3)"
_SHAPES = {
    "skewness": (3, f"sqrt({{0}} * ({{0}} - 1)) / ({{0}} - 2) * {_THIRD} / pow({_SPREAD}, 1.5)"),
    "kurtosis": (4, f"(({{0}} + 1) * {_FOURTH} - 3 * ({{0}} - 1)) * {_UNBIASED}"),
    "kurtosis_pop": (2, f"{_FOURTH} - 3"),
}
"""The rows that each needs, and its value over their count and the sums of four powers."""


def without_sorted_frames(rel: Rel, fresh: Namer, is_serial: bool = False) -> Rel:
    """The rule for one operator, whose ties must have been broken.

    Where one DuckDB runs it all, only a `mode` has been given an order.
    """
    if not isinstance(rel, Window):
        return rel
    ways = {
        column: way
        for column, call in rel.calls.items()
        if (call.name == "mode" or not is_serial) and (way := _way_of(call))
    }
    if not ways:
        return rel
    # All the windows must take alike rows in one order, and a bare one must keep the rows' own.
    rows, place = rel.inputs[0], SortKey(fresh("BIGINT"))
    is_bare = is_serial and not (rel.partition or rel.order)
    placed = {column for column, call in rel.calls.items() if _goes_by_place(call)}
    rows = numbered(rows, place.value, rel.partition, rel.order) if placed or is_bare else rows
    orders = {column: (place,) if column in placed else rel.order for column in rel.calls}
    for order in (rel.order, (place,)):
        others = {c: call for c, call in rel.calls.items() if c not in ways and orders[c] == order}
        rows = Window([rows], others, rel.partition, order) if others else rows
    for column, way in ways.items():
        value = way(steps := _Steps(rows, rel.partition, orders[column], rel.calls[column], fresh))
        rows = keeping(adding(steps.rows, {column: value}), [*rows.columns, column])
    return showing(Sort([rows], (place,)) if is_bare else rows, rel.columns)


def _goes_by_place(call: Call) -> bool:
    assert call.frame
    is_by_rows = call.frame.unit == "ROWS" and call.frame.exclusion not in ("GROUP", "TIES")
    return call.name in NUMBERING or (is_by_rows and call.name not in RANKS)


def _way_of(call: Call) -> Callable[["_Steps"], Expr] | None:
    assert call.frame
    if call.is_distinct or not call.order:
        return None
    if call.name in _SHAPES:
        return _Steps.shape
    if call.name == "mode":
        (x,), (by, way) = call.args, call.order[0]
        is_own = {x, only_if(call.filter, x)} & {by, only_if(call.filter, by)}
        return _Steps.mode if is_own and way.startswith("ASC") else None
    return {"entropy": _Steps.entropy, "product": _Steps.product}.get(call.name)


def _reach(frame: Frame) -> Expr | None:
    """How many places the frame's last row is past its first, if that is fixed."""
    ends = frame.end, frame.start
    if frame.unit != "ROWS" or frame.exclusion or columns_in(ends):
        return None
    places = (
        f"{'-' * x.form.endswith('PRECEDING')}({{}})::HUGEINT" if x.args else "0" for x in ends
    )
    form = f"least(greatest({' - '.join(f'({place})' for place in places)}, 0), {2**62})::BIGINT"
    return Expr(form, "BIGINT", (*frame.end.args, *frame.start.args))


def _ends(place: Expr, only: Expr | None = None) -> list[Call]:
    return [Call(name, (place,), "BIGINT", only) for name in ("min", "max")]


def _gaps(level: int) -> list[Expr]:
    return [constant(str(n * _RADIX**level), "BIGINT") for n in range(1, _RADIX)]


class _Steps:
    """Each method gives the call's value, over `rows` as it leaves them."""

    def __init__(
        self, rows: Rel, partition: tuple[Expr, ...], order: Keys, call: Call, fresh: Namer
    ) -> None:
        assert call.frame
        self.rows, self._call, self._frame, self._fresh = rows, call, call.frame, fresh
        self._partition, self._order = partition, order
        self._is_rising = call.frame.start.form.startswith("UNBOUNDED")
        has_fixed_end = self._is_rising or call.frame.end.form.startswith("UNBOUNDED")
        self._slides = bool(call.frame.exclusion) or not has_fixed_end
        self._x = self._column(only_if(call.filter, call.args[0]))

    def mode(self) -> Expr:
        """In a frame with a fixed end, a value's last coming has its count."""
        if self._slides:
            ranked = (
                "list_transform({}, lambda _e: struct_pack(n := -_e.value::BIGINT, k := _e.key))"
            )
            return Expr(f"(list_sort({ranked})[1]).k.x", self._x.type, (self._counts(),))
        x, comings = unsigned(self._x), self._comings()
        key = sort_key([SortKey(comings, "DESC NULLS LAST"), *total((), [x])])
        return self._in_frame(Call("arg_min_null", (x, key), x.type, not_null(x)))[0]

    def entropy(self) -> Expr:
        # DuckDB's entropy tells `1 day` from `24:00:00`, and a partition does not.
        if self._slides and "INTERVAL" not in self._x.type and (reach := _reach(self._frame)):
            return self._sliding_entropy(reach)
        if self._slides:
            terms = "list_transform({0}, lambda _e: _e.value / {1} * log2({1} / _e.value))"
            totals = self._counts(), *self._in_frame(self._count)
            return Expr(f"coalesce(list_sum({terms}), 0)", "DOUBLE", totals)
        form = "({0} * log2(greatest({0}, 1)) - ({0} - 1) * log2(greatest({0} - 1, 1)))"
        gain = Expr(form, "DOUBLE", (self._comings(),))
        totals = self._in_frame(self._count, Call("sum", (gain,), "DOUBLE"))
        form = "(CASE WHEN {0} > 0 THEN greatest({0} * log2({0}) - {1}, 0) / {0} ELSE 0 END)"
        return Expr(form, "DOUBLE", totals)

    def _sliding_entropy(self, reach: Expr) -> Expr:
        """The frame's sum of n log n is what rows added as they came in, less what they took out.

        The terms are whole numbers, so those of the rows that have left cancel exactly.
        """
        back, on = (Expr(f"{{}} {way}", "", (reach,)) for way in ("PRECEDING", "FOLLOWING"))
        frames = Frame("RANGE", back, _HERE), Frame("RANGE", _HERE, on)
        counts = {self._fresh("BIGINT"): replace(self._count, frame=frame) for frame in frames}
        self.rows = Window([self.rows], counts, (*self._partition, self._x), self._order)
        form = f"({_TERM.format('{0}')} - {_TERM.format('({0} - 1)')})"
        gain, loss = (self._column(Expr(form, "HUGEINT", (n,))) for n in counts)
        so_far = self._frame._replace(start=_WHOLE.start)
        net = Call("sum", (Expr("({} - {})", "HUGEINT", (gain, loss)),), "HUGEINT", frame=so_far)
        calls = {self._fresh("HUGEINT"): net}
        self.rows = Window([self.rows], calls, self._partition, self._order)
        totals = *self._in_frame(self._count, Call("sum", (loss,), "HUGEINT")), *calls
        bits = f"({_TERM.format('{0}')} - {{1}} - {{2}})::DOUBLE / {_UNIT} / {{0}}"
        return Expr(f"(CASE WHEN {{0}} > 0 THEN {bits} ELSE 0 END)", "DOUBLE", totals)

    def product(self) -> Expr:
        """Which factors are multiplied first turns only on their places in the partition."""
        place, own = self._fresh("BIGINT"), cast(self._x, "DOUBLE")
        order = total(self._order, [self._x])
        self.rows = numbered(self.rows, place, self._partition, order)
        if self._slides:
            return self._sliding_product(own, place, order)
        kept, name = self.rows.columns, "lag" if self._is_rising else "lead"
        for level in range(_LEVELS):
            own = self._multiplied(own, *self._shifted(name, own, place, _gaps(level)))
            self.rows = keeping(self.rows, [*kept, own])
        pick = "arg_max" if self._is_rising else "arg_min"
        return self._in_frame(Call(pick, (own, place), "DOUBLE", not_null(self._x)))[0]

    def _sliding_product(self, own: Expr, place: Expr, order: Keys) -> Expr:
        """At each level `own` is the product of a stretch that ends at its row. A span takes as
        many of those stretches as that digit of its length says."""
        (count,) = self._in_frame(self._count)
        first, last = self._in_frame(*_ends(place, not_null(self._x)), excludes=False)
        spans = self._around_exclusion(first, last, place, order) or [(first, last)]
        kept, result = self.rows.columns, constant("1e0", "DOUBLE")
        if self._frame.exclusion == "TIES":
            result = only_if(Expr("({} BETWEEN {} AND {})", "BOOLEAN", (place, first, last)), own)
        for level in range(_LEVELS):
            step, length = _RADIX**level, "greatest({1} - {0} + 1, 0)"
            digit, back = f"{length} // {step} % {_RADIX}", f"{{2}} - {{1}} + {length} % {step}"
            # A lag by a row's own place finds no row.
            forms = [f"if({digit} > {n}, {back} + {n * step}, {{2}})" for n in range(_RADIX - 1)]
            wanted = [Expr(form, "BIGINT", (*span, place)) for span in spans for form in forms]
            found = self._shifted("lag", own, place, wanted + _gaps(level))
            result = self._multiplied(result, *found[: len(wanted)])
            own = self._multiplied(own, *found[len(wanted) :])
            self.rows = keeping(self.rows, [*kept, own, result])
        return only_if(Expr("({} > 0)", "BOOLEAN", (count,)), result)

    def _around_exclusion(
        self, first: Expr, last: Expr, place: Expr, order: Keys
    ) -> list[tuple[Expr, Expr]]:
        """The first and last places of the frame's rows before those that it excludes, and after.

        Alike rows all leave out the first of them, so it does not matter which has which place.
        """
        if not self._frame.exclusion:
            return []
        is_single = self._frame.exclusion == "CURRENT ROW"
        alike = (*self._partition, *values_of(order if is_single else self._order))
        calls = {self._fresh("BIGINT"): replace(call, frame=_WHOLE) for call in _ends(place)}
        self.rows = Window([self.rows], calls, alike, ())
        low, high = calls
        before = Expr("least({}, {} - 1)", "BIGINT", (last, low))
        after = Expr("greatest({}, {} + 1)", "BIGINT", (first, low if is_single else high))
        return [(first, self._column(before)), (self._column(after), last)]

    def _shifted(self, name: str, x: Expr, place: Expr, gaps: list[Expr]) -> list[Expr]:
        frame = Frame("ROWS", _HERE, _HERE)
        calls = {self._fresh("DOUBLE"): Call(name, (x, n), "DOUBLE", frame=frame) for n in gaps}
        self.rows = Window([self.rows], calls, self._partition, (SortKey(place),))
        return list(calls)

    def _multiplied(self, *factors: Expr) -> Expr:
        form = " * ".join(["coalesce({}, 1)"] * len(factors))
        return self._column(Expr(f"({form})", "DOUBLE", factors))

    def _counts(self) -> Expr:
        """The frame's values in rising order, with their counts. In a struct, NaN sorts rightly."""
        key = Expr("struct_pack(x := {})", f"STRUCT(x {self._x.type})", (unsigned(self._x),))
        counted = Call("histogram", (key,), f"MAP({key.type}, UBIGINT)", not_null(self._x))
        kind = f"STRUCT(key {key.type}, value UBIGINT)[]"
        return Expr("map_entries({})", kind, self._in_frame(counted))

    def shape(self) -> Expr:
        x, (least, form) = cast(self._x, "DOUBLE"), _SHAPES[self._call.name]
        powers = (Expr(f"pow({{}}, {n})", "DOUBLE", (x,)) for n in (1, 2, 3, 4))
        sums = (Call("sum", (each,), "DOUBLE") for each in powers)
        ends = (Call(name, (x,), "DOUBLE") for name in ("min", "max"))
        count, *rest = self._in_frame(self._count, *sums, *ends)
        form = f"(CASE WHEN {{0}} >= {least} AND {{5}} < {{6}} AND {_SPREAD} > 0 THEN {form} END)"
        return Expr(form, "DOUBLE", (cast(count, "DOUBLE"), *rest))

    @property
    def _count(self) -> Call:
        return Call("count", (self._x,), "BIGINT")

    def _comings(self) -> Expr:
        """How often each row's value has come, from the frames' fixed end up to that row."""
        frame, column = self._frame._replace(unit="ROWS"), self._fresh("BIGINT")
        frame = frame._replace(end=_HERE) if self._is_rising else frame._replace(start=_HERE)
        calls = {column: replace(self._count, frame=frame)}
        self.rows = Window([self.rows], calls, (*self._partition, self._x), self._order)
        return column

    def _in_frame(self, *calls: Call, excludes: bool = True) -> tuple[Expr, ...]:
        frame = self._frame if excludes else self._frame._replace(exclusion="")
        own = {self._fresh(call.type): replace(call, frame=frame) for call in calls}
        self.rows = Window([self.rows], own, self._partition, self._order)
        return tuple(own)

    def _column(self, x: Expr) -> Expr:
        self.rows = adding(self.rows, {(column := self._fresh(x.type)): x})
        return column
