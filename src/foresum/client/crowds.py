"""The clusters that have lately said that they are in a crowd. Calls to those are patient.

A crowd makes every coordinator late. A client that took lateness for a fault would open another
connection and have its job compiled again, and so make them later still. All of a process's
connections share what is known here.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from math import inf
from time import monotonic

LASTS_SECONDS = 5.0
OWN_CROWD = 32
"""So many of this process's own submits at once are a crowd, before the cluster can say so."""

_heard: dict[str, float] = {}
_submits: dict[tuple[int, str], set[object]] = {}


def note(url: str) -> None:
    _heard[url] = monotonic()


@contextmanager
def submitting(url: str) -> Iterator[None]:
    (under_way := _submits.setdefault((os.getpid(), url), set())).add(mine := object())
    try:
        if len(under_way) >= OWN_CROWD:
            note(url)
        yield
    finally:
        under_way.discard(mine)


def is_crowded(url: str) -> bool:
    return monotonic() - _heard.get(url, -inf) < LASTS_SECONDS
