"""The casts for which DuckDB would take UTC, whatever the time zone.

They are those between `TIMESTAMPTZ_NS` and most times with no zone, and those that its binder adds
to a subquery's side of IN, ANY or ALL. It heeds the zone in a written cast of a `TIMESTAMPTZ`.
"""

import re

from foresum.compiler.tree import Subquery, Tree

_INSTANT, _FINE = "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS"
_NAMES = re.compile(r""""(?:[^"]|"")*"|'(?:[^']|'')*'""")
_LOCAL = re.compile(r"\b(DATE|TIMESTAMP(_MS|_S)?)\b(?! WITH)")
_COARSE = ("TIMESTAMP_MS", "TIMESTAMP_S", "TIME WITH TIME ZONE")


def gains_zone(source: str, target: str) -> bool:
    """Whether that cast makes an instant of a local time, at any depth."""
    source, target = (_NAMES.sub("", each) for each in (source, target))
    is_zoned = _INSTANT in target or _FINE in target
    return is_zoned and len(_LOCAL.findall(source)) > len(_LOCAL.findall(target))


def detour(source: str, target: str) -> str | None:
    """The type through which that cast must go, if any."""
    if source == _FINE and target in _COARSE:
        return _INSTANT
    if _FINE in target and "_NS" not in source and gains_zone(source, target):
        return target.replace(_FINE, _INSTANT)
    return None


def has_such_casts(tree: Tree) -> bool:
    """Whether a tree that was read as written may have had one written out."""
    tested = (x for rel in tree.walk() if isinstance(rel, Subquery) for x in rel.reads)
    if any(x.name == "cast" and gains_zone(x.args[0].type, x.type) for x in tested):
        return True
    parts = (part for rel in tree.walk() for x in rel.reads for part in x.walk())
    casts = (x for x in parts if x.name in ("cast", "try_cast"))
    twice = ((x.args[0].args[0].type, x.type) for x in casts if x.args[0].name == x.name)
    return any(detour(*types) for types in twice)
