"""The coordinators whose health says that they are slow, or does not come. Calls try those last.

All of a process's connections share this, so a new one does not have to find it out again. Nor does
a call ever pay to learn that a coordinator has recovered: a thread asks for its health.
"""

from collections.abc import Callable
from contextlib import suppress
from threading import Thread
from time import monotonic

from foresum.model.errors import Error

RECHECK_SECONDS = 5.0
Address = tuple[str, int]

_asked: dict[Address, float] = {}
"""When each slow coordinator was last asked."""


def note(address: Address, is_slow: bool) -> None:
    if is_slow:
        _asked[address] = monotonic()
    else:
        _asked.pop(address, None)


def is_slow(address: Address, recheck: Callable[[], object]) -> bool:
    """`recheck` asks for that coordinator's health, and calls `note`."""

    def ask() -> None:
        with suppress(Error):
            recheck()

    if (asked := _asked.get(address)) and monotonic() - asked > RECHECK_SECONDS:
        _asked[address] = monotonic()
        Thread(target=ask, daemon=True).start()
    return asked is not None
