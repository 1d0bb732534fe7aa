"""The clusters that have lately said that they are in a crowd. Calls to those are patient.

A crowd makes every coordinator late. A client that took lateness for a fault would open another
connection and have its job compiled again, and so make them later still. All of a process's
connections share what is known here.
"""

from math import inf
from time import monotonic

LASTS_SECONDS = 5.0

_heard: dict[str, float] = {}


def note(url: str) -> None:
    _heard[url] = monotonic()


def is_crowded(url: str) -> bool:
    return monotonic() - _heard.get(url, -inf) < LASTS_SECONDS
