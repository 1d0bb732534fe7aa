"""Text that becomes a time, bytes or a number. Only the spellings that both read alike pass.

A quoted literal is judged by the type that the binder casts it to, wherever it stands. Any other
text is judged as each row is cast, by the same pattern.
"""

import re

from foresum.engine import literal
from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.reading import (
    COMPARISONS,
    FLOATS,
    LITERALS,
    Reading,
    Rule,
    form_of,
    operands,
)
from foresum.sql.postgres.times import ZONES
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, walk

_CLOCK = r"\d\d?:\d\d?(?::\d\d?(?:\.\d*)?)?"
_DATE = r"\d{4,}[-/]\d\d?[-/]\d\d?(?: \(BC\))?"
_NAIVE, _ZONED = (
    rf"(?i)^\s*({_DATE}(?:(?: +|T){_CLOCK})?|{_CLOCK}|-?infinity|epoch)"
    rf"\s*(?:[+-]\d\d?(?::?\d\d){{0,2}}|{zones})?\s*$"
    for zones in (f"{ZONES}|[a-z]{{3,}}", ZONES)
)
"""For a type with no zone, and one with. The group leaves out the zone, which the first ignores."""
_AS_ISO = "Write it as 2026-03-01 13:00:00, with an offset or a place such as Europe/Paris if any."
_FRACTION = re.compile(r"\s*([+-]?(?:\d+\.\d*|\.\d+))\s*")
_NUMBER = re.compile(r"\s*[+-]?(\d+\.?\d*|\.\d+)\s*", re.A)
_FLOAT = re.compile(r"\s*[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|nan|inf(inity)?)\s*", re.I)
_TRUTH = re.compile("t|f|true|false|yes|no|y|n|1|0", re.I)
_DATED = re.compile(r"\s*-?\d|(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)[a-z]*\W+\d", re.I)
"""How a time or an interval may begin. A label such as `Total` stays text, as in DuckDB."""
_HEX = re.compile(r"\\x((?:[0-9a-f]{2})*)", re.I)
_ESCAPE = re.compile(r"\\(\\|[0-3][0-7][0-7])")
_SURE = re.compile(r"[^\d\\]*|[+-]?\d+|\d{4}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d+)?)?)?")
"""Such a text means the same to both or fails, whatever its type. So it needs no binding."""


def _literal(reading: Reading, node: Node) -> Node | None:
    if not reading.is_quoted(node):
        return None
    return _in_column(reading, node) or _in_expression(reading, node)


def _in_column(reading: Reading, node: Node) -> Node | None:
    """In a union it has the other arms' type, where DuckDB would make text of them."""
    text = reading.text(node) or ""
    number, time = _NUMBER.fullmatch(text), re.fullmatch(_ZONED, text)
    is_truth, is_dated = _TRUTH.fullmatch(text), _DATED.match(text)
    may_be_value = is_truth or is_dated or time or _HEX.fullmatch(text) or _FLOAT.fullmatch(text)
    for other in reading.origins.beside(node) if may_be_value else ():
        if reading.type_of(other) == "VARCHAR" or (
            isinstance(other, dict) and reading.is_quoted(other)
        ):
            continue
        if number and Kind.UNTYPED < kind_of(reading, other) < Kind.OTHER:
            return reading.write(text)
        if _is_time(type := reading.type_of(other)) and (time or is_dated):
            if not time:
                what = f"Over Postgres, the time {literal(text[:60])}"
                raise unsupported(what, place(node), _AS_ISO)
            return reading.write(f"CAST({literal(text if 'ZONE' in type else time[1])} AS {type})")
        if type == "BLOB" and (found := _HEX.fullmatch(text)):
            return reading.write(f"unhex('{found[1]}')")
        if (
            (type == "INTERVAL" and is_dated)
            or (type == "BOOLEAN" and is_truth)
            or (type in FLOATS and _FLOAT.fullmatch(text))
        ):
            return reading.write(f"CAST({literal(text)} AS {type})")
    return None


def _in_expression(reading: Reading, node: Node) -> Node | None:
    outer, text = next(reading.above(node)), reading.text(node) or ""
    if outer.get("try_cast"):
        return None
    is_compared = text.startswith("{") and form_of(outer) in COMPARISONS
    if is_compared and "LIST" in map(reading.type_of, operands(outer)):  # DuckDB would take text
        hint = "Write a cast of it, as in '{1,2}'::int[]."
        raise unsupported("Over Postgres, comparing an array with a quoted one", place(node), hint)
    if _SURE.fullmatch(text) and not (form_of(outer) == "BETWEEN" and ":" in text):
        return None
    type = reading.taken_as(node)
    if form_of(outer) == "BETWEEN":  # which is two comparisons to Postgres
        type = reading.type_of(outer["input"]) or type
    if _is_time(type):
        if not (found := re.fullmatch(_ZONED if "ZONE" in type else _NAIVE, text)):
            raise unsupported(f"Over Postgres, the time {literal(text[:60])}", place(node), _AS_ISO)
        ends = operands(outer)[1:] if outer.get("input") is node else []
        if found[1] != text and len(set(map(reading.type_of, ends))) > 1:
            hint = "Write a cast of it."  # Postgres would give it the type of each end in turn
            raise unsupported("Over Postgres, a quoted zone before BETWEEN", place(node), hint)
        meant = re.sub(rf"( +|T){_CLOCK}", "", found[1]) if type == "DATE" else found[1]
        return None if "ZONE" in type or meant == text else reading.write(literal(meant))
    is_duckdbs = outer.get("type_expr", {}).get("type_name", "bytea").lower() != "bytea"
    if type == "BLOB" and not is_duckdbs:
        if _ESCAPE.search(text):
            raise unsupported("Over Postgres, an escape in bytes", place(node), r"Write '\x0102'.")
        if found := _HEX.fullmatch(text):
            return reading.write(literal(re.sub("(..)", r"\\x\1", found[1])))
    is_cast = form_of(outer) == "CAST"
    if (found := _FRACTION.fullmatch(text)) and not is_cast:  # DuckDB would round it to fit
        return reading.write(found[1]) if type in INTEGERS or "DECIMAL" in type else None
    return None


def _cast(reading: Reading, node: Node) -> Node | None:
    child, target = node["child"], node["type_expr"]
    is_list = target["type_name"].upper() == "LIST"
    type = (target["children"][0] if is_list else target)["type_name"].upper()
    if node["try_cast"] or not _is_time(type):
        return None
    if reading.type_of(child) != ("LIST" if is_list else "VARCHAR"):
        return None
    why = literal(f" is not supported over Postgres. {_AS_ISO}")
    is_zoned = "ZONE" in type or "TZ" in type
    pattern = literal(_ZONED if is_zoned else _NAIVE)
    text = "CAST(item AS VARCHAR)" if is_list else "_0"
    meant = text if is_zoned else f"regexp_extract({text}, {pattern}, 1)"
    checked = f"CASE WHEN regexp_matches({text}, {pattern}) THEN {meant} "
    checked += f"ELSE 'The time ' || {text} || {why} END"
    if is_list:
        if not any("column_names" in part for part in walk(child)):
            return None
        checked = f"list_transform(_0, lambda item: {checked})"
    return node | {"child": reading.write(checked, child)}


def _nullif(reading: Reading, node: Node) -> Node | None:
    """DuckDB gives back the first operand as it was before they were compared."""
    if len(parts := operands(node)) != 2 or reading.is_quoted(parts[1]):
        return None
    first, second = map(reading.type_of, parts)
    text = reading.text(parts[0]) if reading.is_quoted(parts[0]) else None
    if (found := _FRACTION.fullmatch(text or "")) and second.startswith("DECIMAL"):
        return reading.write(f"nullif({found[1]}, _0)", parts[1])
    is_cast = second != "VARCHAR" if reading.is_quoted(parts[0]) else second == "DOUBLE"
    if not is_cast or first in FLOATS:
        return None
    return reading.write("nullif(CASE WHEN true THEN _0 ELSE _1 END, _1)", *parts)


def _is_time(type: str) -> bool:
    return type.startswith(("DATE", "TIME"))


RULES: dict[str, Rule] = dict.fromkeys(LITERALS, _literal) | {"CAST": _cast, "nullif": _nullif}
