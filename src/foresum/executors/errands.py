"""Work whose cost turns on a user's input, which the main process hands to a planner's executor.

There it takes its turn among that user's calls, under limits on memory and CPU. An errand goes by
its name, and its arguments and result by their annotations, so no code crosses a link.
"""

import asyncio
from collections.abc import Callable
from importlib import import_module
from typing import Any, TypeVar, TypeVarTuple, cast, get_type_hints

from msgspec import Raw

from foresum.model.codec import decode, encode
from foresum.model.messages.errands import RunErrand
from foresum.wire import WHILE_ALIVE, Link

T = TypeVar("T")
F = TypeVar("F", bound=Callable[..., Any])
Args = TypeVarTuple("Args")

_known: dict[tuple[str, str], Callable[..., Any]] = {}


def _name_of(function: Callable[..., Any]) -> tuple[str, str]:
    return function.__module__.removeprefix("foresum."), function.__name__


def errand(function: F) -> F:
    _known[_name_of(function)] = function
    return function


class Errands:
    def __init__(self) -> None:
        self.planner: Callable[[], Link] | None = None
        """Given by a coordinator. A catalog that is opened without one has only threads."""

    async def run(self, user: str, function: Callable[[*Args], T], *args: *Args) -> T:
        if self.planner is None:
            return await asyncio.to_thread(lambda: function(*args))
        order = RunErrand(user, *_name_of(function), memoryview(encode(args)))
        reply = await self.planner().call(order, memoryview, WHILE_ALIVE)
        return cast(T, decode(reply, get_type_hints(function)["return"]))


def carry_out(_: object, module: str, name: str, args: memoryview) -> memoryview:
    """In the executor."""
    import_module(f"foresum.{module}")
    *kinds, _ = get_type_hints(function := _known[module, name]).values()
    return memoryview(encode(function(*map(decode, decode(args, list[Raw]), kinds))))
