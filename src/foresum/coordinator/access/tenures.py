"""Tells the tables that had a name before a rename from those that took it afterwards.

A table that is dropped under its only name leaves no record, so its id tells a purge nothing. But a
name's tenure rises each time that a table is renamed away from it, and among origins a stamp says
in which tenure the name was first read. With no stamp, it may have been any.
"""

import math
from collections.abc import Iterable, Mapping

from foresum.ledger import View
from foresum.model.catalog.entry import tenure_key
from foresum.model.catalog.purge import origin_key
from foresum.model.codec import decode

STAMP = "at:"
FIRST = 1
Origins = Mapping[str, float]


def current(view: View, name: str) -> int:
    record = view.get(tenure_key(name))
    return decode(record.value, int) if record else FIRST


def stamp(name: str, tenure: float) -> str:
    return f"{STAMP}{origin_key(name)}:{tenure}"


def stamps_among(marks: Iterable[str]) -> dict[str, tuple[float, str]]:
    """By `origin_key`, the earliest tenure and its stamp. A table's name may look like one."""
    parts = ((mark, *mark.split(":")) for mark in marks if mark.startswith(STAMP))
    found = ((p[2], (float(p[3]), p[0])) for p in parts if len(p) == 4 and p[3].isdecimal())
    return dict(sorted(found, reverse=True))


def merged(*parts: Origins) -> dict[str, float]:
    """Each at its earliest. A name has no stamp if any of them has it with none."""
    origins = dict(sorted((origin for part in parts for origin in part.items()), reverse=True))
    ranks, unstamped = dict[str, float](), set[str]()
    for part in parts:
        own = stamps_among(part)
        unstamped.update(part.keys() - own.keys())
        ranks |= {key: min(part[mark], ranks.get(key, math.inf)) for key, (_, mark) in own.items()}
    stamps = stamps_among(origins).items()
    kept = {mark: ranks[key] for key, (_, mark) in stamps if key not in unstamped}
    return {key: rank for key, rank in origins.items() if not key.startswith(STAMP)} | kept


def of_rows(origins: Origins) -> dict[str, float]:
    """Without the stamps of what a job only named."""
    idle = {mark for key, (_, mark) in stamps_among(origins).items() if key not in origins}
    return {key: rank for key, rank in origins.items() if key not in idle}
