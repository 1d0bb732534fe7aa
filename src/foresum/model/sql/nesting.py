"""The plain types within a type, however deep, by the text that DuckDB prints for it."""

import re
from collections.abc import Mapping

NAME = re.compile(r'"(?:[^"]|"")*"|\w+')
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


def fields_of(kind: str) -> list[tuple[str, str]]:
    """A struct's names, as SQL spells them, and types."""
    return [(NAME.findall(m)[0], NAME.sub("", m, count=1).lstrip()) for m in members_of(kind)]


def unquoted(name: str) -> str:
    return name[1:-1].replace('""', '"') if name.startswith('"') else name


def members_of(kind: str) -> list[str]:
    """What the commas part in a type's outer brackets."""
    members, depth = [""], 0
    for piece in re.findall(f"{NAME.pattern}|.", kind[kind.index("(") + 1 : -1], re.DOTALL):
        depth += (piece == "(") - (piece == ")")
        if piece == "," and not depth:
            members.append("")
        else:
            members[-1] += piece
    return [member.lstrip() for member in members]


def iceberg_fields(kind: str) -> list[tuple[str, str]]:
    """The names that Iceberg gives to what lies directly within a type, each with its type."""
    if kind.endswith("]"):
        return [("element", kind[: kind.rindex("[")])]
    if kind.startswith("MAP("):
        return list(zip(("key", "value"), members_of(kind), strict=True))
    is_struct = kind.startswith("STRUCT(")
    return [(unquoted(name), inner) for name, inner in fields_of(kind)] if is_struct else []


def with_open_lists(kind: str) -> str:
    """The same type, but with lists in place of arrays of a fixed length."""
    return re.sub(rf"({_NAME}|{_TEXT})|(?<=\[)\d+(?=\])", lambda part: part[1] or "", kind)
