"""Counts the first and last periods of a series in full, as they are too small for a slice.

Late rows make a log's first days tiny, and its last day has just begun. Their rows lie in few
chunks, so the totals of just those periods are cheap, if a filter on the period can reach the scan.
That for the first periods can also pass a step that looks only back in time, as `lag` and `min` do.
"""

from dataclasses import replace
from datetime import datetime, timedelta
from typing import NamedTuple

from foresum.compiler.expressions import Call, Expr, SortKey, columns_in, compared, constant
from foresum.compiler.fallible import may_fail
from foresum.compiler.slicing.amounts import amount_of
from foresum.compiler.tree import Aggregate, Filter, Join, Project, Rel, Scan, Sort, Tree, Window

UNITS = {
    "DATE": timedelta(days=1),
    "TIMESTAMP": timedelta(microseconds=1),
    "TIMESTAMP WITH TIME ZONE": timedelta(microseconds=1),
}
"""A period has one of these types."""


class Core(NamedTuple):
    """The periods that are left to the slices, in their type's units from 1970."""

    first: int
    last: int | None
    """With None it has all later periods, and null."""

    def tests(self, period: Expr) -> list[Expr]:
        """Gives the conditions on a period that is not null.

        Raises `OverflowError` unless the ends are in the years from 1 to 9999.
        """
        kind, zone = period.type, "+00" * period.type.endswith("ZONE")
        ends = (datetime(1970, 1, 1) + end * UNITS[kind] for end in self if end is not None)
        limits = (constant(f"CAST('{end}{zone}' AS {kind})", kind) for end in ends)
        return [compared(period, way, x) for way, x in zip((">=", "<="), limits, strict=False)]

    def lacks(self, period: Expr) -> Expr:
        first, *last = (test.args[1] for test in self.tests(period))
        if not last:
            return compared(period, "<", first)
        is_outside = compared(compared(period, "<", first), "OR", compared(period, ">", *last))
        return compared(is_outside, "OR", Expr("({} IS NULL)", "BOOLEAN", (period,), "IS NULL"))

    def fits(self, type: str) -> bool:
        try:
            self.tests(Expr("", type))
        except OverflowError:
            return False
        return self.last is None or self.first <= self.last


def edge_totals(totals: Tree, period: int, core: Core, time_zone: str) -> Tree | None:
    """Gives the totals, in one batch, of the groups whose key at that place is not in the core.

    It gives None if all the rows would have to be read for them.
    """
    groups = next(rel for rel in totals.root.walk() if isinstance(rel, Aggregate))
    (rows,), batch, key = groups.inputs, groups.keys[0], groups.keys[1 + period]
    assert isinstance(rows, Project)
    rows = replace(rows, items=rows.items | {batch: constant("CAST(0 AS UTINYINT)", batch.type)})
    kept = _filtered(rows, core.lacks(key), time_zone)
    return totals.replacing(groups, groups.over(kept)) if kept else None


def _filtered(rel: Rel, condition: Expr, time_zone: str) -> Rel | None:
    """Gives the relation's rows that meet the condition, if a scan can test it."""
    read, side = set(columns_in([condition])), 0
    is_past = condition.name == "<" and _never_falls(condition.args[0], time_zone)
    match rel:
        case Scan():
            few = Filter([rel], [_with_bare_nulls(condition)], is_narrow=True)
            return None if may_fail(condition) else few
        case Project():
            condition = condition.given(rel.items)
        case Filter() | Sort():
            pass
        case Aggregate(keys=[_, *_], sets=None) if read <= {*rel.keys}:
            pass
        case Window() if read <= {*rel.partition}:
            pass
        case Aggregate(keys=[_, *_], sets=None) if is_past and rel.calls.keys() == read:
            ((column, call),) = rel.calls.items()
            if call.name != "min" or call.filter or call.args[1:]:
                return None
            condition = condition.given({column: call.args[0]})
        case Window(order=[SortKey(time, "ASC NULLS LAST"), *_]) if is_past and read == {time}:
            if not all(map(_looks_back, rel.calls.values())):
                return None
        case Join():
            side = int(not read <= {*rel.inputs[0].columns})
            if not (read <= {*rel.inputs[side].columns} and rel.keeps_apart(side)):
                return None
        case _:
            return None
    if (kept := _filtered(rel.inputs[side], condition, time_zone)) is None:
        return None
    return rel.over(*rel.inputs[:side], kept, *rel.inputs[side + 1 :])


def _never_falls(period: Expr, time_zone: str) -> bool:
    """Whether a later time in its one column never has an earlier period. Clocks may go back."""
    if period.type not in UNITS or (period.type.endswith("ZONE") and time_zone != "UTC"):
        return False
    is_bucket = period.name in ("cast", "date_trunc") and not columns_in(period.args[:-1])
    return period.is_column or (is_bucket and _never_falls(period.args[-1], time_zone))


def _looks_back(call: Call) -> bool:
    """Whether its value for a row is the same without the rows that come later."""
    assert call.frame
    if call.order or call.name in ("lead", "ntile", "percent_rank", "cume_dist", "fill"):
        return False
    if call.name == "lag":
        return all(amount_of(offset, {}, 1).low >= 0 for offset in call.args[1:2])
    return call.frame.end.sql == "CURRENT ROW"


def _with_bare_nulls(x: Expr) -> Expr:
    """A time's period is null only where the time is. Pruning can tell that only of a column."""
    if x.name == "IS NULL" and x.args[0].name in ("cast", "date_trunc"):
        return _with_bare_nulls(replace(x, args=x.args[0].args[-1:]))
    return x.map(_with_bare_nulls)
