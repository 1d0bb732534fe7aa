"""Fields that have backslash escapes and no quotes, as ClickHouse, Postgres and MySQL write."""

import csv
import re
from collections.abc import Iterable, Iterator

from foresum.engine import literal

NULL = "\\N"
LETTERS = {"t": "\t", "n": "\n", "r": "\r", "b": "\b", "f": "\f", "v": "\v", "0": "\0"}
SIGN = r"\\[tnrbfv0'\\\t]|\\$"
"""What those programs write, and so shows that a file may be theirs."""
ONLY_SIGNS = rf"(?s)([^\\]|{SIGN})*"
"""A field with any other backslash, as in `C:\\Users`, was not written by them."""
USUAL = {"\\'": "'", "\\t": "\t", "\\n": "\n", "\\r": "\r"}
_UNKNOWN = re.compile(r"(?s)(?:[^\\]|\\[\W_tnrbfv0N])*+(\\.?)")
_ESCAPE = re.compile(r"(?s)\\(.?)")


def rows(lines: Iterable[str], separator: str, strict: bool) -> Iterator[list[str]]:
    """A null is the empty string. MySQL puts its backslash before a real tab or line break."""
    field = re.compile(rf"(?s)((?:[^\\{re.escape(separator)}]|\\.?)*+){re.escape(separator)}?")
    held = ""
    for line in lines:
        text = (line := held + line).rstrip("\r\n")
        if text != line and (len(text) - len(text.rstrip("\\"))) % 2:
            held = line
            continue
        held = ""
        if "\\" in text:
            if strict and (odd := _UNKNOWN.match(text)):
                raise csv.Error(f"{odd[1]} is no escape that is known")
            yield [_unescaped(each) for each in field.findall(text + separator)[:-1]]
        else:
            yield text.split(separator) if text else []
    if held and strict:
        raise csv.Error("it ends in a backslash")


def _unescaped(field: str) -> str:
    return "" if field == NULL else _ESCAPE.sub(_meaning, field)


def _meaning(escape: re.Match[str]) -> str:
    return LETTERS.get(escape[1], escape[1])


def unescaped_sql(field: str) -> str:
    """It knows only the usual escapes. A file with others is read from a plain copy."""
    part = "_p"
    for escape, meaning in USUAL.items():
        part = f"replace({part}, {literal(escape)}, {literal(meaning)})"
    parts = rf"list_transform(string_split({field}, '\\'), lambda _p: {part})"
    return (
        rf"CASE WHEN NOT contains({field}, '\') THEN {field} "
        rf"WHEN {field} <> {literal(NULL)} THEN array_to_string({parts}, '\') END"
    )
