"""The plain types within a type, however deep, by the text that DuckDB prints for it."""

import re
from collections.abc import Mapping

_TEXT, _NAME = r"'(?:[^']|'')*+'", r'"(?:[^"]|"")*+"'
_PLAIN = r"(?:\w+ WITH TIME ZONE|\w+)(?=[,)\[]|$)"  # a member's name has a space after it
_PARTS = re.compile(
    rf"{_NAME}|\b(?:(ENUM)\((?:{_TEXT}|, )*+\)|(DECIMAL)\([\d, ]+\)"
    rf"|(UNION|GEOMETRY)(?=\()|({_PLAIN}))"
)


def _name(part: re.Match[str]) -> str:
    return part[part.lastindex] if part.lastindex else ""


def types_in(kind: str) -> set[str]:
    """`ENUM` and `DECIMAL` come without their details. A `UNION` is named besides its members."""
    return set(map(_name, _PARTS.finditer(kind))) - {""}


def with_types(kind: str, others: Mapping[str, str]) -> str:
    """The same type, but with `others` in place of those that `types_in` names so."""
    return _PARTS.sub(lambda part: others.get(_name(part), part[0]), kind)
