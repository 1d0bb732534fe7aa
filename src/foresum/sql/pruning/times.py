"""The spans of numbers that are made of date and timestamp columns: parts, epochs and durations.

A duration is bounded by the ranges of its two ends. Each end is widened by enough for any time
zone and any cast to a date, so none of them needs to be followed exactly.
"""

from foresum.model.sql.macros import WHOLE_MICROS
from foresum.model.sql.types import is_moment
from foresum.sql.expressions.expression import Expr
from foresum.sql.pruning import span
from foresum.sql.pruning.span import Span
from foresum.sql.pruning.summary import Summaries

_DAY = 86_400
_LEEWAY = 2 * _DAY
_UNITS = {"millisecond": 1e-3, "second": 1, "minute": 60, "hour": 3600, "day": _DAY}
_PARTS = {
    **dict.fromkeys(("second", "minute"), (0, 59)),
    **dict.fromkeys(("day", "dayofmonth"), (1, 31)),
    **dict.fromkeys(("dow", "dayofweek", "weekday"), (0, 6)),
    **dict.fromkeys(("doy", "dayofyear"), (1, 366)),
    **dict.fromkeys(("week", "weekofyear"), (1, 53)),
    "hour": (0, 23),
    "isodow": (1, 7),
    "month": (1, 12),
    "quarter": (1, 4),
}


def span_of(x: Expr, summaries: Summaries) -> Span | None:
    """Over all rows, or None if it is no such number."""
    match x.kind, x.text, x.args:
        case "call", "date_part" | "datepart", (part, moment):
            return _part((part.string or "").lower(), moment, summaries)
        case "call", "date_diff" | "datediff", (unit, start, end):
            seconds = _UNITS.get((unit.string or "").lower().removesuffix("s"))
            return _duration(start, end, seconds, summaries) if seconds else None
        case "call", name, (moment,):
            return _part(name, moment, summaries)
        case "operator", "-", ends if [_type(end, summaries) for end in ends] == ["DATE"] * 2:
            return _duration(ends[1], ends[0], _DAY, summaries)
    return None


def _part(name: str, x: Expr, summaries: Summaries) -> Span | None:
    if name == "epoch" and (x.kind, x.text, len(x.args)) == ("operator", "-", 2):
        return _duration(x.args[1], x.args[0], 1, summaries)
    if name == "epoch":
        return _seconds(x, summaries)
    if name in _PARTS and (moment := _seconds(x, summaries)):
        return span.between(*_PARTS[name], moment.weight, True)
    return None


def _duration(start: Expr, end: Expr, unit: float, summaries: Summaries) -> Span | None:
    first, last = _seconds(start, summaries), _seconds(end, summaries)
    if first is None or last is None:
        return None
    return span.divide(span.subtract(last, first), span.between(unit, unit, last.weight, False))


def _seconds(x: Expr, summaries: Summaries) -> Span | None:
    if (x.kind, x.text) == ("call", WHOLE_MICROS):
        return _seconds(x.args[0], summaries)
    if not is_moment(_type(x, summaries)):
        return None
    inner = summaries.seconds(x.text) if x.is_column() else _seconds(x.args[0], summaries)
    return inner and span.between(inner.low - _LEEWAY, inner.high + _LEEWAY, inner.weight, True)


def _type(x: Expr, summaries: Summaries) -> str:
    return summaries.types[x.text] if x.is_column() else x.text if x.kind == "cast" else ""
