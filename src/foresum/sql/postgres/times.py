"""Parts and differences of times, and time zones."""

import re

from foresum.engine import literal
from foresum.sql.postgres.reading import COMPARISONS, Reading, Rule, form_of, operands
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place

_MICROSECONDS = dict.fromkeys(("second", "seconds", "sec", "secs", "s"), 10**6)
_MICROSECONDS |= dict.fromkeys(("millisecond", "milliseconds", "msec", "msecs", "ms"), 10**3)
_ZONES = "(?i).*/.*|UTC|GMT|UCT|Z|Zulu|EST|MST|HST|Japan|Egypt|Libya|Cuba|Eire|Iran|[a-z-]{6,}"
"""Those that mean the same to both. To Postgres, CET has no summer time and UTC+3 lies west."""
_NAME_A_PLACE = "Name a place, such as Europe/Paris, or a fixed zone, such as Etc/GMT-1."
_ZONED = re.compile(r"(\d{4}-\d\d-\d\d[ T]\d\d:[\d:.]+) ?([+-][\d:]+|(?![AP]M)[A-Z]\S*)", re.I)
_INSTANT = "TIMESTAMP WITH TIME ZONE"
_NAIVE = "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S"


def _type(reading: Reading, node: Node) -> str:
    """Once the query has been rewritten."""
    origin = reading.origin(node)
    is_truncated = form_of(origin) == "date_trunc" and len(operands(origin)) == 2
    is_zoned = is_truncated and _type(reading, operands(origin)[1]) in ("DATE", _INSTANT)
    return _INSTANT if is_zoned else reading.type_of(node)


def has_fraction(reading: Reading, part: Node) -> bool:
    """Whether this `date_part` keeps a fraction in Postgres that DuckDB drops."""
    return _unit(reading, part) in _MICROSECONDS


def _unit(reading: Reading, node: Node) -> str:
    parts = operands(node)
    return (reading.text(parts[0]) or "").lower() if len(parts) == 2 else ""


def _part(reading: Reading, node: Node) -> Node | None:
    if (
        len(parts := operands(node)) == 2
        and not _unit(reading, node)
        and reading.type_of(parts[0]) == "VARCHAR"
    ):
        what = "Over Postgres, date_part of a unit that is not a constant"
        raise unsupported(what, place(node), "Write a CASE with a call for each unit.")
    if not has_fraction(reading, node):
        return None
    size = _MICROSECONDS[_unit(reading, node)]
    return reading.write(f"date_part('microseconds', _1) / {size}", *operands(node))


def _truncate(reading: Reading, node: Node) -> Node | None:
    """Postgres takes a date for its local midnight, and its centuries begin in year 1."""
    if len(parts := operands(node)) != 2 or (type := _type(reading, parts[1])) == "INTERVAL":
        return None
    time = "CAST(_1 AS TIMESTAMPTZ)" if type == "DATE" else "_1"
    if _unit(reading, node) in ("century", "centuries", "millennium", "millennia"):
        return reading.write(f"date_trunc(_0, {time} - to_years(1)) + to_years(1)", *parts)
    return reading.write(f"date_trunc(_0, {time})", *parts) if type == "DATE" else None


def _subtract(reading: Reading, node: Node) -> Node | None:
    """Postgres gives the time that has passed. DuckDB leaves out a change of the clocks."""
    types = [_type(reading, part) for part in operands(node)]
    if len(types) != 2 or _INSTANT not in types or not {*types} <= {_INSTANT, "DATE", *_NAIVE}:
        return None
    in_utc = "timezone('UTC', CAST(_{} AS TIMESTAMPTZ))".format
    return reading.write(f"{in_utc(0)} - {in_utc(1)}", *operands(node))


def _at_time_zone(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 2:
        return None
    time = "CAST(_1 AS TIMESTAMPTZ)" if reading.type_of(parts[1]) == "DATE" else "_1"
    if (zone := reading.text(parts[0])) is not None:
        _require_shared(zone, parts[0])
        return None if time == "_1" else reading.write(f"timezone(_0, {time})", *parts)
    unknown = f"_0 || {literal(f' is not supported over Postgres. {_NAME_A_PLACE}')}"
    checked = f"CASE WHEN regexp_full_match(_0, '{_ZONES}') THEN _0 ELSE {unknown} END"
    return reading.write(f"timezone({checked}, {time})", *parts)


def _require_shared(zone: str, node: Node) -> Node | None:
    if not re.fullmatch(_ZONES, zone):
        raise unsupported(f"Over Postgres, the time zone {zone[:60]}", place(node), _NAME_A_PLACE)
    return None


def _zoned_text(reading: Reading, node: Node) -> Node | None:
    """Postgres ignores the zone in the text of a time that has none."""
    if not (found := _ZONED.fullmatch(reading.text(node) or "")):
        return None
    outer = next(reading.above(node))
    if outer.get("class") == "CAST":
        types = {outer["type_expr"]["type_name"].upper()}
    elif not {outer.get("class"), outer["type"]}.isdisjoint(COMPARISONS):
        types = {_type(reading, part) for part in operands(outer)}
    else:
        return None
    if reading.type_of(node):  # it is a parameter with a type of its own
        return None
    if types & {"TIMESTAMPTZ", _INSTANT}:
        return None if found[2][0] in "+-" else _require_shared(found[2], node)
    return reading.write(literal(found[1])) if types.intersection(_NAIVE) else None


def _cast(reading: Reading, node: Node) -> None:
    if re.match(r"time(stamp)?(tz)?\s*\(\s*[1245]", reading.written(target := node["type_expr"])):
        hint = "Write 0, 3 or 6."
        raise unsupported("Over Postgres, a time with that many places", place(target), hint)


RULES: dict[str, Rule] = {"date_part": _part, "date_trunc": _truncate, "timezone": _at_time_zone}
RULES |= {"-": _subtract, "CAST": _cast, "CONSTANT": _zoned_text, "PARAMETER": _zoned_text}
