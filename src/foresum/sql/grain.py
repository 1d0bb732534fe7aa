"""The unit of time, such as an hour, within which an expression of a time column is constant."""

import math
import re
from collections.abc import Mapping

from foresum.engine import Engine
from foresum.model import macros
from foresum.model.types import is_moment
from foresum.sql.expression import Expr

DAY, ZONE_STEP = 86_400, 900
"""Time zones differ from UTC by whole quarters of an hour."""
ZONED = ("ZONE", "TZ_NS")
_DAY_PARTS = """date day dayofmonth dayofweek dayofyear dayname dow doy isodow weekday week
    weekofyear yearweek month monthname last_day quarter year isoyear decade"""
_UNITS = {"second": 1, "minute": 60, "hour": 3600} | dict.fromkeys(_DAY_PARTS.split(), DAY)
_FORMATS = {"S": 1, "M": 60} | dict.fromkeys("HIp", 3600) | dict.fromkeys("aAbBdjmuUVwWyYG%", DAY)
_BY_UNIT = {"date_trunc", "datetrunc", "date_part", "datepart"}


def only_column(x: Expr) -> str | None:
    names, relations = set(x.columns()), {p.text for p in x.walk() if p.kind == "name"}
    return (
        names.pop() if len(names) == 1 and relations == {"t"} and not x.find("subquery") else None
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
        for i, arg in enumerate(x.args):
            shift = self._shift(arg)
            if shift is not None and (unit := self._unit(x, [*x.args[:i], *x.args[i + 1 :]])):
                return math.gcd(unit, shift)
        grains = [self.of(arg) for arg in x.args]
        return None if None in grains else math.gcd(*filter(None, grains))

    def _shift(self, x: Expr) -> int | None:
        """If `x` is the time column in some zone: what its offset is a multiple of."""
        match x.kind, x.text, x.args:
            case "field", name, _ if x.is_column():
                is_zoned = self._types[name].endswith(ZONED)
                return ZONE_STEP if is_zoned and self._time_zone != "UTC" else 0
            case "call", macros.WHOLE_MICROS, (inner,):
                return self._shift(inner)
            case "call", "timezone", (zone, inner) if zone.string is not None:
                return None if self._shift(inner) is None else ZONE_STEP
            case "cast", type, (inner,) if is_moment(type):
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
            case "call", "time_bucket", [width] if not width.find("name"):
                sql = f"SELECT epoch(CAST({width.sql} AS INTERVAL))"
                seconds = self._engine.query(sql)[0][0].as_py()
                return math.gcd(int(seconds), DAY) if seconds and seconds % 1 == 0 else None
        return None
