"""Telling a stuck coordinator from a slow one without waiting out its silence.

A call that is late is not sent again, which would double the work of an overloaded cluster. Its
coordinator is asked for its health instead and, if that is late too, so are the others, until one
is well. It is given up only if that one answered in a fraction of the time. A far cluster is slow
everywhere, and one in a crowd says so. Calls of one process that are late at the same coordinator
share one such trial.

In a crowd, lateness shows nothing. A coordinator is then left only once it has long been silent,
even about its health, and another says that the cluster has lost one.
"""

import os
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from threading import Thread
from time import monotonic
from typing import Any, TypeVar

from foresum.model.errors import Unavailable

T = TypeVar("T")
Check = Callable[[], bool]
"""Asks for a coordinator's health. It says whether that one is crowded, and raises if unwell."""

LATE = 0.04
LEAD = 3
"""A coordinator is given up once it has had this many times as long as the other took."""
TURN = 0.6
"""How long one of the others has before the next is asked too."""
CROWD_LATE, CROWD_PROBE = 2.0, 1.0
"""In a crowd, how long a call has before each trial, and the check of health in one."""

_trials: dict[tuple[int, Hashable], Future[bool]] = {}
"""Whether a coordinator is given up, while that is being found out. A fork has its own."""


def race(
    coordinator: Hashable,
    call: Callable[[], T],
    own: Check,
    others: Sequence[Check],
    overdue: float | None = None,
    is_crowded: Callable[[], bool] = bool,
    has_lost_one: Callable[[], bool] = bool,
) -> T:
    """After `overdue` seconds there is a second trial, and then only a crowd excuses silence."""
    answer = _start(call)
    for seconds in (LATE, overdue):
        if _is_any_done([answer], seconds) or is_crowded():
            break
        trial = partial(_is_outrun, own=own, others=others)
        if _loses_trial(coordinator, answer, trial) and not is_crowded():
            raise Unavailable("a coordinator is silent while another answers")
    if not (answer.done() or is_crowded()):
        raise Unavailable("a coordinator has not answered in time")
    trial = partial(_is_lost, own=own, has_lost_one=has_lost_one)
    while not _is_any_done([answer], CROWD_LATE):
        if _loses_trial((coordinator, "in a crowd"), answer, trial):
            raise Unavailable("a coordinator is silent, and the others have given one up")
    return answer.result()


def _loses_trial(
    coordinator: Hashable, answer: Future[Any], loses: Callable[[Future[Any]], bool]
) -> bool:
    key, mine = (os.getpid(), coordinator), Future[bool]()
    try:
        if (trial := _trials.setdefault(key, mine)) is mine:
            mine.set_result(loses(answer))
    finally:
        if _trials.get(key) is mine:
            del _trials[key]
        if not mine.done():
            mine.set_result(False)
    _is_any_done([answer, trial], None)
    return not answer.done() and trial.result()


def _start(call: Callable[[], T]) -> Future[T]:
    """Not in a `ThreadPoolExecutor`. All of those start their threads one at a time, under one
    lock, so on a busy machine a process's submits would queue there for many seconds."""
    future = Future[T]()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    Thread(target=run, daemon=True).start()
    return future


def _is_lost(answer: Future[Any], own: Check, has_lost_one: Callable[[], bool]) -> bool:
    if _is_any_done(signs := [answer, _start(own)], CROWD_PROBE):
        return False
    _is_any_done([*signs, verdict := _start(has_lost_one)], None)
    return not _is_any_done(signs, 0) and not verdict.exception() and verdict.result()


def _is_outrun(answer: Future[Any], own: Check, others: Sequence[Check]) -> bool:
    """One that is unwell is asked again, since all are while their ledger elects a leader."""
    signs, unasked = [answer, _start(own)], deque(others)
    asked: dict[Future[bool], tuple[Check, float]] = {}
    while not _is_any_done(signs, LATE):
        if unasked:
            check = unasked.popleft()
            asked[_start(check)] = check, monotonic()
        _is_any_done([*signs, *asked], TURN if unasked else None)
        for rival in [rival for rival in asked if rival.done()]:
            check, began = asked.pop(rival)
            if not rival.exception():
                rest = max(LATE, (LEAD - 1) * (monotonic() - began))
                return not rival.result() and not _is_any_done(signs, rest)
            unasked.append(check)
    return False


def _is_any_done(futures: list[Future[Any]], seconds: float | None) -> bool:
    return bool(wait(futures, seconds, FIRST_COMPLETED).done)
