"""Counts the first and last periods of a series in full, as they are too small for a slice.

Late rows make a log's first days tiny, and its last day has just begun. Their rows lie in few
chunks, so the totals of just those periods are cheap, if a filter on the period can reach the scan.
"""

from dataclasses import replace
from datetime import datetime, timedelta
from typing import NamedTuple

from foresum.plan.expressions import Expr, columns_in, compared, constant
from foresum.plan.fallible import may_fail
from foresum.plan.tree import Aggregate, Filter, Join, Project, Rel, Scan, Sort, Tree, Window

UNITS = {
    "DATE": timedelta(days=1),
    "TIMESTAMP": timedelta(microseconds=1),
    "TIMESTAMP WITH TIME ZONE": timedelta(microseconds=1),
}
"""A period has one of these types."""


class Core(NamedTuple):
    """The periods that are left to the slices, in their type's units from 1970."""

    first: int
    last: int

    def bounds(self, type: str) -> tuple[Expr, Expr]:
        """Raises `OverflowError` unless they are in the years from 1 to 9999."""
        zone = "+00" * type.endswith("ZONE")
        first, last = (datetime(1970, 1, 1) + end * UNITS[type] for end in self)
        return (
            constant(f"CAST('{first}{zone}' AS {type})", type),
            constant(f"CAST('{last}{zone}' AS {type})", type),
        )

    def fits(self, type: str) -> bool:
        try:
            return bool(self.bounds(type)) and self.first <= self.last
        except OverflowError:
            return False


def edge_totals(totals: Tree, period: int, core: Core) -> Tree | None:
    """Gives the totals, in one batch, of the groups whose key at that place is not in the core.

    It gives None if all the rows would have to be read for them.
    """
    groups = next(rel for rel in totals.root.walk() if isinstance(rel, Aggregate))
    (rows,), batch, key = groups.inputs, groups.keys[0], groups.keys[1 + period]
    assert isinstance(rows, Project)
    first, last = core.bounds(key.type)
    is_outside = compared(compared(key, "<", first), "OR", compared(key, ">", last))
    is_outside = compared(is_outside, "OR", Expr("({} IS NULL)", "BOOLEAN", (key,), "IS NULL"))
    rows = replace(rows, items=rows.items | {batch: constant("CAST(0 AS UTINYINT)", batch.type)})
    kept = _filtered(rows, is_outside)
    return totals.replacing(groups, groups.over(kept)) if kept else None


def _filtered(rel: Rel, condition: Expr) -> Rel | None:
    """Gives the relation's rows that meet the condition, if a scan can test it."""
    read, side = set(columns_in([condition])), 0
    match rel:
        case Scan():
            return None if may_fail(condition) else Filter([rel], [_with_bare_nulls(condition)])
        case Project():
            condition = condition.given(rel.items)
        case Filter() | Sort():
            pass
        case Aggregate(keys=[_, *_], sets=None) if read <= {*rel.keys}:
            pass
        case Window() if read <= {*rel.partition}:
            pass
        case Join():
            side = int(not read <= {*rel.inputs[0].columns})
            if not (read <= {*rel.inputs[side].columns} and rel.keeps_apart(side)):
                return None
        case _:
            return None
    if (kept := _filtered(rel.inputs[side], condition)) is None:
        return None
    return rel.over(*rel.inputs[:side], kept, *rel.inputs[side + 1 :])


def _with_bare_nulls(x: Expr) -> Expr:
    """A time's period is null only where the time is. Pruning can tell that only of a column."""
    if x.name == "IS NULL" and x.args[0].name in ("cast", "date_trunc"):
        return _with_bare_nulls(replace(x, args=x.args[0].args[-1:]))
    return x.map(_with_bare_nulls)
