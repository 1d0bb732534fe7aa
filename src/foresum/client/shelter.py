"""Keeping Ctrl-C out of code that cannot take it.

Python raises `KeyboardInterrupt` wherever the main thread happens to be. In the HTTP libraries
that may be a response's finalizer, which drops it, or the release of a pool's lock, which then
stays held. So the main thread only waits, and another makes the call.
"""

import _thread
import threading
from collections.abc import Callable
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")


def sheltered(call: Callable[[], T]) -> T:
    """If the wait is interrupted, `call` runs on by itself and does not delay an exit."""
    if threading.current_thread() is not threading.main_thread():
        return call()
    outcomes: SimpleQueue[T | BaseException] = SimpleQueue()

    def run() -> None:
        try:
            outcomes.put(call())
        except BaseException as error:
            outcomes.put(error)

    _thread.start_new_thread(run, ())  # a `Thread` has a finalizer and a lock of its own
    if isinstance(outcome := outcomes.get(), BaseException):
        raise outcome
    return outcome
