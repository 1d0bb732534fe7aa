"""Exact quantiles of more values than one task can take.

A few values, chosen by their hashes, cut the rest into bands. The rows of each band are counted,
and only the bands that hold a quantile are then read, as counts of their different values. Those
are few however the rows are skewed.
"""

from functools import reduce

from foresum.compiler.expressions import (
    Call,
    Expr,
    Frame,
    Namer,
    SortKey,
    cast,
    columns_in,
    compared,
    not_null,
)
from foresum.compiler.tree import Aggregate, Filter, Join, Pair, Project, Rel, Window

BAND_VALUES = 4096
_FIRST, _LAST = Expr("UNBOUNDED PRECEDING", ""), Expr("UNBOUNDED FOLLOWING", "")
_SO_FAR, _ALL = Frame("ROWS", _FIRST, Expr("CURRENT ROW", "")), Frame("ROWS", _FIRST, _LAST)
_COUNT = Call("count_star", (), "BIGINT")


def can_band(call: Call) -> bool:
    """Only the share of an `approx_quantile` is known to be one exact number from 0 to 1."""
    if call.name != "quantile_disc" or call.filter or call.is_distinct or not call.args[1:]:
        return False
    share = call.args[1]
    is_respelt = [each.type for each in share.args] == ["VARCHAR"] and "-" not in share.sql
    return share.type == "DECIMAL(9,8)" and is_respelt and not columns_in([share])


def by_bands(source: Rel, x: Expr, calls: dict[Expr, Call], fresh: Namer) -> Rel:
    """One row, with these quantiles of `x`. The source is read three times."""
    value, low, high = (fresh(x.type) for _ in range(3))
    size, repeats = fresh("BIGINT"), fresh("BIGINT")
    end, total, within = (fresh("HUGEINT") for _ in range(3))

    def values(column: Expr) -> Rel:
        return Filter([Project([source], {column: x})], [not_null(column)])

    def rank(call: Call) -> Expr:
        return Expr("greatest(ceil({} * {}), 1)", "HUGEINT", (cast(total, "BIGINT"), call.args[1]))

    def test(form: str, *args: Expr) -> Expr:
        return Expr(f"({form})", "BOOLEAN", args)

    chosen = Filter([values(low)], [test(f"hash({{}}, 1) % {BAND_VALUES} = 0", low)])
    marks = Aggregate([chosen], [low], {})
    placed = Join([values(value), marks], "LEFT", [Pair(value, ">=", low)], [], is_asof=True)
    running = {
        end: Call("sum", (size,), "HUGEINT", frame=_SO_FAR),
        total: Call("sum", (size,), "HUGEINT", frame=_ALL),
        high: Call("lead", (low,), x.type, frame=_ALL),
    }
    counted = Aggregate([placed], [low], {size: _COUNT})
    bands = Window([counted], running, (), (SortKey(low, "ASC NULLS FIRST"),))
    holds = (test("{0} > {1} - {2} AND {0} <= {1}", rank(c), end, size) for c in calls.values())
    wanted = Filter([bands], [reduce(lambda a, b: compared(a, "OR", b), holds)], is_narrow=True)
    form = "({1} IS NULL OR {0} >= {1}) AND ({2} IS NULL OR {0} < {2})"
    inside = Join([values(value), wanted], "INNER", [], [test(form, value, low, high)])
    few = Aggregate([inside], [value, end, size, total], {repeats: _COUNT})
    so_far = {within: Call("sum", (repeats,), "HUGEINT", frame=_SO_FAR)}
    picks = {
        column: Call(
            "min", (value,), x.type, test("{} - {} + {} >= {}", end, size, within, rank(c))
        )
        for column, c in calls.items()
    }
    return Aggregate([Window([few], so_far, (end,), (SortKey(value),))], [], picks)
