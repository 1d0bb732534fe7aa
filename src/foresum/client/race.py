"""Telling a stuck coordinator from a slow one without waiting out its silence.

A call that is late is not sent again, which would double the work of an overloaded cluster. Its
coordinator is asked for its health instead and, if that is late too, so is another. It is given
up only if the other answers in a fraction of the time. A far cluster is slow everywhere, and
one in a crowd says so.
"""

from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from time import monotonic
from typing import Any, TypeVar

from foresum.model.errors import Unavailable

T = TypeVar("T")

LATE = 0.04
LEAD = 3
"""A coordinator is given up once it has had this many times as long as the other took."""


def race(call: Callable[[], T], own: Callable[[], object], other: Callable[[], object]) -> T:
    """`own` and `other` ask for health, and raise if it is bad."""
    threads = ThreadPoolExecutor(3)
    try:
        answer = threads.submit(call)
        signs: list[Future[Any]] = [answer]
        for check in (own, other):
            if _is_any_done(signs, LATE):
                return answer.result()
            began = monotonic()
            signs.append(threads.submit(check))
        _is_any_done(signs, None)
        rival = signs.pop()
        rest = max(LATE, (LEAD - 1) * (monotonic() - began))
        if _is_any_done(signs, rest) or rival.exception():
            return answer.result()
        raise Unavailable("a coordinator is silent while another answers")
    finally:
        threads.shutdown(wait=False)


def _is_any_done(futures: list[Future[Any]], seconds: float | None) -> bool:
    return bool(wait(futures, seconds, FIRST_COMPLETED).done)
