"""Asking a peer again, where one missed call would cost far more than the wait."""

import logging
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import TypeVar

from foresum.model.errors import Error

T = TypeVar("T")

log = logging.getLogger(__name__)


async def insist(
    ask: Callable[[], Awaitable[T]], what: str, tries: int, patience: float
) -> T | None:
    """The reply, or None once the tries or the seconds of `patience` are used up."""
    give_up = monotonic() + patience
    for _ in range(tries):
        try:
            return await ask()
        except Error as error:
            log.warning("cannot %s: %s", what, error)
        if monotonic() > give_up:
            break
    return None
