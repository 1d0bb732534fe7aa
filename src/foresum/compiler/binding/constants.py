"""The SQL of the types and values in DuckDB's serialized plan."""

import math
import re
from datetime import datetime, timedelta
from typing import Any
from uuid import UUID

from foresum.compiler.binding.fields import Node
from foresum.engine import literal, quote
from foresum.model.sql.types import FLOATS, INTEGERS
from foresum.sql.syntax.mistake import Mistake, unsupported

_EPOCH = datetime(1970, 1, 1)
_DAY = 86_400 * 10**9
_NANOSECONDS = {
    "DATE": _DAY,
    "TIMESTAMP_S": 10**9,
    "TIMESTAMP_MS": 10**6,
    "TIMESTAMP": 1000,
    "TIMESTAMP WITH TIME ZONE": 1000,
    "TIMESTAMP_NS": 1,
    "TIMESTAMPTZ_NS": 1,
}
_MOST_OFFSET = 16 * 3600 - 1
"""A TIMETZ keeps this, less its offset in seconds, in its low 24 bits."""


class UnreadConstant(Mistake):
    """The plan does not show its value. That of the query without folding may."""

    is_unsupported = True

    @classmethod
    def of(cls, kind: str) -> "UnreadConstant":
        return cls(f"A constant of type {kind} with a large table is not supported.")


def type_sql(type: Node) -> str:
    kind: str = type["id"]
    info = type.get("type_info") or {}
    if info.get("collation"):
        raise unsupported("COLLATE")
    if info.get("alias"):
        return str(info["alias"])
    match kind:
        case "DECIMAL":
            return f"DECIMAL({info['width']},{info['scale']})"
        case "LIST" | "ARRAY":
            return f"{type_sql(info['child_type'])}[{info.get('size', '')}]"
        case "ENUM":
            return f"ENUM({', '.join(map(literal, info['values']))})"
        case "MAP" | "TUPLE":
            members = (info["child_type"]["type_info"] if kind == "MAP" else info)["child_types"]
            return f"{kind}({', '.join(type_sql(each['second']) for each in members)})"
        case "STRUCT" | "UNION":
            members = info["child_types"][kind == "UNION" :]
            named = (f"{quote(each['first'])} {type_sql(each['second'])}" for each in members)
            return f"{kind}({', '.join(named)})" if members else kind
    return '"NULL"' if kind == "NULL" else kind


def constant_sql(value: Node, type: Node) -> str:
    """SQL that has exactly this value and type."""
    kind, name, x = type["id"], type_sql(type), _held(value)
    if value["is_null"]:
        return "NULL" if kind == "NULL" else f"CAST(NULL AS {name})"
    if kind == "BOOLEAN" or (kind == "INTEGER" and x >= 0):
        return str(x).lower()
    if kind == "DOUBLE" and 0 < x < math.inf:
        return repr(x) + "e0" * ("e" not in repr(x))
    text = _before_cast(x, kind, type.get("type_info") or {})
    return text if name == "VARCHAR" else f"CAST({text} AS {name})"


def number_sql(value: Node) -> str:
    """A number as an analyst would write it, so that a decimal is read as a decimal."""
    if value["type"]["id"] == "DECIMAL":
        return _decimal(_held(value), value["type"]["type_info"]["scale"])
    return "0e0" if _held(value) == 0 else constant_sql(value, value["type"])


def literal_sql(value: Node, written: str) -> str | None:
    """A number as the literal that has its value and type, if any does. It may be `written`."""
    kind, x = value["type"]["id"], _held(value)
    if value["is_null"]:
        return None
    if kind in ("INTEGER", "BIGINT", "HUGEINT"):
        bits = max(x, ~x).bit_length()
        own = "INTEGER" if bits < 32 else "BIGINT" if bits < 64 else "HUGEINT"
        return str(x) if kind == own else None
    if kind == "DECIMAL" and (info := value["type"]["type_info"])["scale"]:
        text = number_sql(value)
        return text if sum(map(str.isdigit, text)) == info["width"] else None
    if kind == "DOUBLE" and re.fullmatch(r"-?[\d.]+[eE][+-]?\d+", written) and float(written) == x:
        return written
    return None


def _held(value: Node) -> Any:
    x = value.get("value")
    return (x["upper"] << 64) + x["lower"] if isinstance(x, dict) and "upper" in x else x


def _before_cast(x: Any, kind: str, info: Node) -> str:
    match kind:
        case "VARCHAR" if "\0" in x:
            return "(" + " || chr(0) || ".join(map(literal, x.split("\0"))) + ")"
        case _ if kind in INTEGERS and abs(x) < 2**31:
            return str(x)
        case "LIST" | "ARRAY":
            return f"[{', '.join(constant_sql(v, info['child_type']) for v in x['children'])}]"
        case "MAP":
            return (
                f"map_from_entries({_before_cast(x, 'LIST', info)})" if x["children"] else "map()"
            )
        case "STRUCT" | "TUPLE":
            pairs = zip(x["children"], info["child_types"], strict=True)
            return f"row({', '.join(constant_sql(v, member['second']) for v, member in pairs)})"
    return literal(_text(x, kind, info))


def _text(x: Any, kind: str, info: Node) -> str:
    match kind:
        case _ if kind in (*INTEGERS, *FLOATS, "VARCHAR", "BLOB"):
            return str(x)
        case _ if kind in _NANOSECONDS:
            return _moment(x, kind)
        case "DECIMAL":
            return _decimal(x, info["scale"])
        case "ENUM":
            return str(info["values"][x])
        case "INTERVAL":
            return f"{x['months']} months {x['days']} days {x['micros']} microseconds"
        case "TIME" | "TIME_NS":
            return _time_of_day(x * 1000 if kind == "TIME" else x)
        case "TIME WITH TIME ZONE":
            offset = _MOST_OFFSET - x % 2**24
            zone = "+-"[offset < 0] + _time_of_day(abs(offset) * 10**9)
            return _time_of_day((x >> 24) * 1000) + zone
        case "UUID":
            return str(UUID(int=x + 2**127))
    raise UnreadConstant.of(kind)


def _decimal(units: int, scale: int) -> str:
    whole, fraction = divmod(abs(units), 10**scale)
    return f"{'-' * (units < 0)}{whole}.{fraction:0{scale}}"


def _time_of_day(nanoseconds: int) -> str:
    seconds, fraction = divmod(nanoseconds, 10**9)
    text = f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:09}".rstrip("0") if fraction else text


def _moment(units: int, kind: str) -> str:
    if abs(units) == (2**31 if kind == "DATE" else 2**63) - 1:
        return "infinity" if units > 0 else "-infinity"
    days, rest = divmod(units * _NANOSECONDS[kind], _DAY)
    try:
        day = (_EPOCH + timedelta(days)).date().isoformat()
    except OverflowError:
        raise unsupported("A constant time outside the years 1 to 9999") from None
    zone = "+00" if "Z" in kind else ""
    return day if kind == "DATE" else f"{day} {_time_of_day(rest)}{zone}"
