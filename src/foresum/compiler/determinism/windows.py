"""Settle the order in which a window takes the rows that tie under its ORDER BY."""

from dataclasses import replace

from foresum.compiler.determinism.choices import ENDS, LISTS, Choices, own_keys
from foresum.compiler.determinism.order import Keys, Order, total
from foresum.compiler.expressions import Call, Expr, Namer
from foresum.compiler.tree import Rel, Window
from foresum.sql.syntax.mistake import unsupported

RANKS = ("rank", "dense_rank", "percent_rank", "cume_dist")
"""These give one value to rows that tie."""
NUMBERING = ("row_number", "ntile", "lag", "lead")
_VALUES = ("first_value", "last_value", "nth_value")


def settle_window(window: Window, beneath: Order, fresh: Namer) -> Rel:
    """The calls that count rows go to a window of their own, whose order is total."""
    (rel,) = window.inputs
    known = beneath.under(window.order)
    order = total(known, rel.columns, window.partition)
    calls = {
        c: _by_rows(call if window.order else _widened(call)) for c, call in window.calls.items()
    }
    counting = {column: call for column, call in calls.items() if _counts_rows(call)}
    if counting:  # These need no order, so they can share that sort.
        counting |= {column: call for column, call in calls.items() if _sees_all(call)}
    tied = {column: call for column, call in calls.items() if column not in counting}
    for some, own in ((tied, window.order), (counting, order)):
        if some:
            minding = (*ENDS, *LISTS) * bool(known) + ("any_value",) * bool(window.order)
            some = {c: _ordered(call, order, call.name in minding) for c, call in some.items()}
            rel = _with_choices(Window([rel], some, window.partition, own), fresh)
    return rel


def is_aggregate(call: Call) -> bool:
    return call.name not in (*RANKS, *NUMBERING, *_VALUES)


def over_all_rows(call: Call) -> Call:
    """A pick or a list of a window with no ORDER BY, in a frame that an order would not change."""
    frame = _widened(call).frame
    assert frame
    if call.name in (*_VALUES, *ENDS, *LISTS) and frame.is_unbounded and not frame.exclusion:
        return replace(call, frame=frame._replace(unit="ROWS"))
    return call


def _widened(call: Call) -> Call:
    """With no ORDER BY all rows tie, so a frame of a row's peers is its whole partition."""
    assert call.frame
    if call.frame.unit == "ROWS" or call.frame.start.args or call.frame.end.args:
        return call
    start, end = Expr("UNBOUNDED PRECEDING", ""), Expr("UNBOUNDED FOLLOWING", "")
    return replace(call, frame=call.frame._replace(start=start, end=end))


def _by_rows(call: Call) -> Call:
    """A ROWS frame is cheaper than sorting the arguments, where it gives the same."""
    assert call.frame
    is_first = call.name == "first_value" and not call.ignores_nulls
    ends = call.frame.start.sql, call.frame.end.sql
    is_same = call.frame.is_unbounded or (
        is_first and ends == ("UNBOUNDED PRECEDING", "CURRENT ROW")
    )
    if call.name in _VALUES and is_same and not call.order and not call.frame.exclusion:
        return replace(call, frame=call.frame._replace(unit="ROWS"))
    return call


def _sees_all(call: Call) -> bool:
    assert call.frame
    return call.frame.is_unbounded and not call.frame.exclusion and call.name not in RANKS


def _counts_rows(call: Call) -> bool:
    """Whether its value for a row turns on where that row comes among those that tie."""
    assert call.frame
    if call.name == "fill":
        raise unsupported("The window function fill with a large table")
    if call.name in (*RANKS, *NUMBERING):
        if call.order:
            raise unsupported(f"ORDER BY inside {call.name}", hint="Put it in the OVER clause.")
        return call.name in NUMBERING
    if call.frame.is_unbounded:
        return call.name in _VALUES and not call.frame.exclusion
    if call.frame.unit == "ROWS" and call.frame.exclusion in ("GROUP", "TIES"):
        raise unsupported(f"EXCLUDE {call.frame.exclusion} in a ROWS frame with a large table")
    return call.frame.unit == "ROWS"


def _ordered(call: Call, order: Keys, is_known: bool) -> Call:
    """The call, with the order in which it should take the rows of its frame."""
    assert call.frame
    order = own_keys(call, order) if call.name in LISTS else order
    if call.name in (*_VALUES, *LISTS) and _counts_rows(call) and not call.order:
        return call if call.name in _VALUES else replace(call, order=order)
    if call.name in _VALUES or is_known:
        return replace(call, order=total((*call.order, *order), ()))
    return call


def _with_choices(window: Window, fresh: Namer) -> Rel:
    choices = Choices(fresh, window.calls.values())

    def value(call: Call) -> Expr:
        return choices.value(call) if is_aggregate(call) else choices.use(call)

    return choices.apply(window, value)
