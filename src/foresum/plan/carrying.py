"""The types in which values pass between fragments, where Arrow would harm their own."""

import re

from foresum.sql.syntax.mistake import unsupported

_TEXT, _NAME = r"'(?:[^']|'')*+'", r'"(?:[^"]|"")*+"'
_AS_TEXT = "INTERVAL|UHUGEINT|TIME WITH TIME ZONE|BIT|BIGNUM|UUID|JSON"
_PARTS = re.compile(rf"({_NAME})|ENUM\((?:{_TEXT}|, )*+\)|\b(?:{_AS_TEXT}|(VARIANT|UNION))\b")


def carrier(type: str) -> str:
    """A type that Arrow holds whole. A value that is cast to it and back is unchanged."""

    def carried(part: re.Match[str]) -> str:
        if part[2]:
            hint = "Cast it to another type first."
            raise unsupported(f"Moving a {part[2]} between workers", hint=hint)
        return part[1] or "VARCHAR"

    return "INTEGER" if type == '"NULL"' else _PARTS.sub(carried, type)
