"""Parts of times, and the names of time zones."""

import re

from foresum.engine import literal
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, place
from foresum.sql.postgres.reading import COMPARISONS, Reading, Rule, operands

_MICROSECONDS = dict.fromkeys(("second", "seconds", "sec", "secs", "s"), 10**6)
_MICROSECONDS |= dict.fromkeys(("millisecond", "milliseconds", "msec", "msecs", "ms"), 10**3)
_ZONES = "(?i).*/.*|UTC|GMT|UCT|Z|Zulu|EST|MST|HST|Japan|Egypt|Libya|Cuba|Eire|Iran|[a-z-]{6,}"
"""Those that mean the same to both. To Postgres, CET has no summer time and UTC+3 lies west."""
_NAME_A_PLACE = "Name a place, such as Europe/Paris, or a fixed zone, such as Etc/GMT-1."
_ZONED = re.compile(r"(\d{4}-\d\d-\d\d[ T]\d\d:[\d:.]+) ?([+-][\d:]+|(?![AP]M)[A-Z]\S*)", re.I)
_NAIVE = "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S"


def has_fraction(reading: Reading, part: Node) -> bool:
    """Whether this `date_part` keeps a fraction in Postgres that DuckDB drops."""
    return _unit(reading, part) in _MICROSECONDS


def _unit(reading: Reading, node: Node) -> str:
    parts = operands(node)
    return (reading.text(parts[0]) or "").lower() if len(parts) == 2 else ""


def _part(reading: Reading, node: Node) -> Node | None:
    if not has_fraction(reading, node):
        return None
    size = _MICROSECONDS[_unit(reading, node)]
    return reading.write(f"date_part('microseconds', _1) / {size}", *operands(node))


def _truncate(reading: Reading, node: Node) -> Node | None:
    """Postgres's centuries begin with their year 1."""
    if _unit(reading, node) not in ("century", "centuries", "millennium", "millennia"):
        return None
    if reading.type_of(operands(node)[1]) == "INTERVAL":
        return None
    year = "INTERVAL '1 year'"
    return reading.write(f"date_trunc(_0, _1 - {year}) + {year}", *operands(node))


def _at_time_zone(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 2:
        return None
    if (zone := reading.text(parts[0])) is not None:
        return _require_shared(zone, parts[0])
    unknown = f"_0 || {literal(f' is not supported over Postgres. {_NAME_A_PLACE}')}"
    checked = f"CASE WHEN regexp_full_match(_0, '{_ZONES}') THEN _0 ELSE {unknown} END"
    return reading.write(f"timezone({checked}, _1)", *parts)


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
        types = set(map(reading.type_of, operands(outer)))
    else:
        return None
    if reading.type_of(node):  # it is a parameter with a type of its own
        return None
    if types & {"TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE"}:
        return None if found[2][0] in "+-" else _require_shared(found[2], node)
    return reading.write(literal(found[1])) if types.intersection(_NAIVE) else None


def _cast(reading: Reading, node: Node) -> None:
    if re.match(r"time(stamp)?(tz)?\s*\(\s*[1245]", reading.written(target := node["type_expr"])):
        hint = "Write 0, 3 or 6."
        raise unsupported("Over Postgres, a time with that many places", place(target), hint)


RULES: dict[str, Rule] = {"date_part": _part, "date_trunc": _truncate, "timezone": _at_time_zone}
RULES |= {"CAST": _cast, "CONSTANT": _zoned_text, "PARAMETER": _zoned_text}
