"""Comparisons of a timestamp column with a plainly written time, such as `ts >= '2026-11-24'`.

Nearly every drill-down has a new one, and to ask DuckDB about it takes a statement in each of
several passes. Only spellings that can mean one thing are read here. DuckDB still judges the rest.
"""

import re
from contextlib import suppress
from datetime import datetime, timedelta
from typing import NamedTuple

from foresum.sql.expressions.expression import Expr

_PLAIN = re.compile(r"\d{4}-\d\d-\d\d( \d\d:\d\d:\d\d)?", re.ASCII)
_EPOCH = datetime.fromisoformat("1970-01-01")


class Cutoff(NamedTuple):
    micros: int
    """The first microsecond since the epoch at which the comparison has its later value."""
    holds_after: bool


def cutoff_of(x: Expr, type: str, zone: str) -> Cutoff | None:
    """`type` is that of the column which `x` reads, and `zone` is the query's time zone."""
    is_order = x.kind == "operator" and x.text in ("<", "<=", ">", ">=")
    is_unmoved = type == "TIMESTAMP" or (type, zone) == ("TIMESTAMP WITH TIME ZONE", "UTC")
    if not (is_order and is_unmoved and x.args[0].is_column()):
        return None
    if (micros := micros_of(x.args[1])) is None:
        return None
    return Cutoff(micros + (x.text in (">", "<=")), x.text.startswith(">"))


def micros_of(constant: Expr) -> int | None:
    """Gives the microseconds since the epoch of a plain text, or of its cast to `TIMESTAMP`."""
    is_cast = (constant.kind, constant.text) == ("cast", "TIMESTAMP")
    text = (constant.args[0] if is_cast else constant).string
    if text and _PLAIN.fullmatch(text):
        with suppress(ValueError):
            return (datetime.fromisoformat(text) - _EPOCH) // timedelta(microseconds=1)
    return None
