"""What is safe to judge by the two ends of a range. Anything not listed here is judged row by row.

Equal ends prove nothing by themselves: the second of a time that is rounded is 0 at both ends of a
minute. So an expression of one column must first be known to be of one of three kinds.

| Kind | It | Used by |
| --- | --- | --- |
| `rises` | never falls as its column rises | pruning by summaries |
| `thresholds` | changes once at most | rollups' buckets, keys' domains |
| `Grains` | is constant between the multiples of some unit | those two, and the scan kernel |

A cast that rounds a time still rises, but has no grain: it moves the last instants of each unit
into the next. A time zone has a grain of a quarter of an hour. Those that did not, before 1980,
change once within it, so users of a grain also check that a unit's two ends agree.

tests/sql/test_ends.py holds each kind to DuckDB, at many points between the ends.
"""

import math
import re
from collections.abc import Mapping, Sequence

from foresum.engine import Engine
from foresum.model.sql import macros
from foresum.model.sql.types import is_moment, is_numeric
from foresum.sql.expressions.expression import BETWEEN, Expr, operator

DAY, ZONE_STEP = 86_400, 900
"""Time zones differ from UTC by whole quarters of an hour."""
ZONED = ("ZONE", "TZ_NS")
_DAY_PARTS = """date day dayofmonth dayofweek dayofyear dayname dow doy isodow weekday week
    weekofyear yearweek month monthname last_day quarter year isoyear decade century millennium"""
_UNITS = {"second": 1, "minute": 60, "hour": 3600} | dict.fromkeys(_DAY_PARTS.split(), DAY)
_FORMATS = {"S": 1, "M": 60} | dict.fromkeys("HIp", 3600) | dict.fromkeys("aAbBdjmuUVwWyYG%", DAY)
_BY_UNIT = {"date_trunc", "datetrunc", "date_part", "datepart"}
_MICROS = {"TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
_UNROUNDED = {*_MICROS, "DATE", "DATETIME", "TIMESTAMPTZ", "TIMESTAMP_NS", "TIMESTAMPTZ_NS"}
_UNROUNDED |= {"TIMESTAMP_US", *(f"TIMESTAMP({digits})" for digits in range(4, 10))}
"""Casts that round no microsecond. Nanoseconds are cut off before them: see `nanoseconds`."""
_RISING = {"date", "year", "epoch", "epoch_ms", "epoch_us", macros.WHOLE_MICROS}
_MAKERS = {"+", "-", "*", "/", "make_date", "make_timestamp", "to_timestamp", *macros.TRUNCATIONS}


def only_column(x: Expr) -> str | None:
    names, relations = set(x.columns()), {p.text for p in x.walk() if p.kind == "name"}
    return (
        names.pop() if len(names) == 1 and relations == {"t"} and not x.find("subquery") else None
    )


def rises(term: Expr, type: str) -> bool:
    """Whether it never falls as its column rises, and is null when that is."""
    if term.is_column():
        return is_numeric(type) or is_moment(type) or type == "VARCHAR"
    if not is_moment(type) or not term.args:
        return False
    *parts, inner = term.args
    unit = (parts[0].string or "").lower() if len(parts) == 1 else ""
    keeps_order = (
        (term.kind == "cast" and is_moment(term.text))
        or (term.kind == "call" and term.text in _RISING and not parts)
        or (term.kind == "call" and term.text in macros.TRUNCATIONS and bool(unit))
        or (term.kind == "call" and term.text == "date_part" and unit in ("year", "epoch"))
    )
    return keeps_order and rises(inner, type)


def is_comparable(constant: Expr, type: str) -> bool:
    """Whether it is a constant that the column can meet without a cast that reorders it."""
    if constant.string is not None:
        return True
    if type == "VARCHAR" or constant.find("name"):
        return False
    if constant.kind == "cast":
        return is_numeric(constant.text) or is_moment(constant.text)
    return constant.number is not None or (constant.kind != "literal" and constant.text in _MAKERS)


def thresholds(x: Expr, type: str, zone: str) -> list[Expr]:
    """Conditions that each change once at most, and that `x` is constant with."""
    if x.kind == "operator" and x.text == "IS NULL" and x.args[0].is_column():
        return [x]
    constants = [arg for arg in x.args if not arg.is_column()]
    if len(constants) != len(x.args) - 1 or not all(is_comparable(c, type) for c in constants):
        return []
    if x.kind == "operator" and x.text in ("<", "<=", ">", ">="):
        return [x]
    if x.text == BETWEEN and x.args[0].is_column():
        # Unlike ends meet the column in a third type. In UTC that moves no time, but it may round
        # one, and it decides how a text is read: with its offset or without.
        is_typed = all(c.string is None for c in constants)
        is_unmoved = zone == "UTC" and type in _MICROS and is_typed
        if are_alike(constants) or is_unmoved:
            return [operator(">=", *x.args[:2]), operator("<=", *x.args[::2])]
    return []


def are_alike(constants: Sequence[Expr]) -> bool:
    """Whether a value meets each of them in the type in which it would meet them all."""
    return (
        all(c.string is not None for c in constants)
        or all(c.is_whole for c in constants)
        or all((c.kind, c.text) == ("cast", constants[0].text) for c in constants)
    )


class Grains:
    def __init__(self, engine: Engine, types: Mapping[str, str], time_zone: str) -> None:
        self._engine, self._types, self._time_zone = engine, types, time_zone

    def of(self, x: Expr) -> int | None:
        """A number of seconds, between whose multiples `x` is constant; 0 if it always is."""
        if not x.find("name"):
            return 0
        if x.is_column():
            return None
        if grain := self.of_cut(x):
            return grain
        grains = [self.of(arg) for arg in x.args]
        return None if None in grains else math.gcd(*filter(None, grains))

    def of_cut(self, x: Expr) -> int | None:
        """The same, if `x` itself cuts the time column to a unit."""
        for i, arg in enumerate(x.args):
            shift = self._shift(arg)
            if shift is not None and (unit := self._unit(x, [*x.args[:i], *x.args[i + 1 :]])):
                return math.gcd(unit, shift)
        return None

    def _shift(self, x: Expr) -> int | None:
        """If `x` is the time column in some zone: what its offset is a multiple of."""
        match x.kind, x.text, x.args:
            case "field", name, _ if x.is_column() and is_moment(self._types[name]):
                is_zoned = self._types[name].endswith(ZONED)
                return ZONE_STEP if is_zoned and self._time_zone != "UTC" else 0
            case "call", macros.WHOLE_MICROS, (inner,):
                return self._shift(inner)
            case "call", "timezone", (zone, inner) if zone.string is not None:
                return None if self._shift(inner) is None else ZONE_STEP
            case "cast", type, (inner,) if type in _UNROUNDED:
                return None if self._shift(inner) is None else ZONE_STEP
        return None

    def _unit(self, x: Expr, others: list[Expr]) -> int | None:
        """The seconds to which `x` cuts a time, given its other arguments."""
        match x.kind, x.text, others:
            case "cast", "DATE", []:
                return DAY
            case "call", name, []:
                return _UNITS.get(name)
            case "call", name, [unit] if name in _BY_UNIT:
                return _UNITS.get((unit.string or "").lower().removesuffix("s"))
            case "call", "strftime", [pattern] if pattern.string is not None:
                codes = re.findall(r"%-?(.)", pattern.string)
                return min((_FORMATS.get(code, 0) for code in codes), default=None)
            case "call", "time_bucket", [width, *start] if not any(o.find("name") for o in others):
                return self._bucket(width, start)
        return None

    def _bucket(self, width: Expr, start: list[Expr]) -> int | None:
        """`start` is nothing, an origin, an offset or a time zone."""
        parts = [f"epoch(CAST({width.sql} AS INTERVAL))"]
        parts += [f"epoch({x.sql})" if x.string is None else str(ZONE_STEP) for x in start]
        if any(re.search(r"\d", x.string or "") for x in start):  # a time, of an unknown type
            return None
        row = self._engine.query(f"SELECT [{', '.join(parts)}]::DOUBLE[]")[0][0].as_py()
        if not row[0] or any(seconds is None or seconds % 1 for seconds in row):
            return None
        return math.gcd(ZONE_STEP if start else DAY, *map(int, row))
