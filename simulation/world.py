"""Virtual time, and the processes that live in it.

All that happens is an event in one queue, ordered by time and then by when it was scheduled, and
all chance comes from seeded generators. A `Node` is one life of a process, and is the event loop on
which that process's own asyncio code runs. A dead node's events are dropped, and a paused one's
wait.
"""

import asyncio
import heapq
import random
import re
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import suppress
from contextvars import Context, copy_context
from itertools import count
from typing import Any, cast

from foresum.model.errors import Error
from foresum.model.tuning import Tuning

Routine = Iterator[float]
"""Work that takes time. It yields the seconds to wait before it goes on."""
Act = Callable[..., object]
Details = tuple[object, ...]
CALL_TIMEOUT = 0.2
TURN = 5e-6
"""Of an event loop. Time must pass, or code that waits for it to would spin."""

SET = re.compile(r"(?<=\{)[^{}:]*(?=\})")
"""The members of a printed set. A trace sorts them."""


class Violation(Exception):
    """An invariant does not hold."""


def require(condition: object, complaint: str, *details: object) -> None:
    if not condition:
        raise Violation(complaint.format(*details))


class World:
    def __init__(self, seed: int, tuning: Tuning | None = None) -> None:
        self.tuning = tuning or Tuning()
        self.now = 0.0
        self.random = random.Random(seed)
        self.nodes: dict[str, Any] = {}
        """The latest life of each name."""
        self.cuts: set[tuple[str, str]] = set()
        """From and to."""
        self.delay = 0.001
        """Of a message, on average."""
        self.steps = 0
        self.seen = Counter[str]()
        """How often each notable thing happened."""
        self.trace: list[str] | None = None
        self.numbers = count()
        self.failure: BaseException | None = None
        """One that the product would have swallowed. It ends the run."""
        self._events: list[tuple[float, int, Node | None, Act, Details]] = []

    def after(self, seconds: float, node: "Node | None", act: Act, *details: object) -> None:
        heapq.heappush(self._events, (self.now + seconds, next(self.numbers), node, act, details))

    def run(self, until: float) -> None:
        events = self._events
        while events and events[0][0] <= until:
            self.now, _, node, act, details = heapq.heappop(events)
            self.steps += 1
            if node is None:
                act(*details)
            elif node.is_alive:
                node.take(act, details)
            if self.failure:
                raise self.failure
        self.now = until

    def check(self, checker: Act, *details: object) -> None:
        """For a check that is made from within the product's code."""
        try:
            checker(*details)
        except Exception as error:
            self.failure = self.failure or error

    def note(self, what: str, *details: object) -> None:
        self.seen[what] += 1
        self.log(what, *details)

    def log(self, *details: object) -> None:
        if self.trace is not None:
            text = SET.sub(
                lambda m: ", ".join(sorted(m[0].split(", "))), " ".join(map(str, details))
            )
            self.trace.append(f"{self.now:10.6f} {text}")

    def latency(self) -> float:
        return self.delay * (0.2 + 2.4 * self.random.random() ** 2)

    def connects(self, a: str, b: str) -> bool:
        return (a, b) not in self.cuts and (b, a) not in self.cuts

    def answers(self, caller: str, name: str) -> bool:
        node = self.nodes[name]
        is_stalled = node.pauses and self.now - node.paused_at > CALL_TIMEOUT
        return bool(node.is_alive and not is_stalled and self.connects(caller, name))


class Handle:
    __slots__ = ("args", "callback", "context")

    def __init__(self, callback: Act, args: Details, context: Context | None) -> None:
        self.callback: Act | None = callback
        self.args, self.context = args, copy_context() if context is None else context

    def cancel(self) -> None:
        self.callback, self.args = None, ()

    def __call__(self) -> None:
        if self.callback:
            self.context.run(self.callback, *self.args)


class Task(asyncio.Task[Any]):
    """Sets of these are in the same order in every run."""

    def __init__(self, work: Coroutine[Any, Any, Any], node: "Node") -> None:
        self._number = next(node.world.numbers)
        super().__init__(work, loop=cast(asyncio.AbstractEventLoop, node))

    def __hash__(self) -> int:
        return self._number


class Node:
    living: dict["Node", None] = {}  # noqa: RUF012

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name = world, name
        self.is_alive = True
        self.pauses, self.paused_at = 0, 0.0
        self._backlog: deque[tuple[Act, Details]] = deque()
        self._tasks: dict[Task, None] = {}
        self._ready: list[Handle] = []
        world.nodes[name] = self
        Node.living[self] = None

    def later(self, seconds: float, act: Act, *details: object) -> None:
        self.world.after(seconds, self, act, *details)

    def take(self, act: Act, details: Details) -> None:
        if self.pauses:
            self._backlog.append((act, details))
        else:
            self.within(act, *details)

    def within(self, act: Act, *details: object) -> None:
        """Do it now, as this process."""
        outer = asyncio._get_running_loop()
        asyncio._set_running_loop(cast(asyncio.AbstractEventLoop, self))
        try:
            act(*details)
        finally:
            asyncio._set_running_loop(outer)

    def pause(self, seconds: float) -> None:
        if not self.pauses:
            self.paused_at = self.world.now
        self.pauses += 1
        self.world.after(seconds, None, self._resume)

    def kill(self) -> None:
        """Its tasks are unwound, unheard by anyone, so that none is left to the collector."""
        self.is_alive = False
        Node.living.pop(self, None)
        while self._tasks:
            for task in list(self._tasks):
                self.within(task.cancel)
            while self._ready:
                with suppress(Exception):
                    self.within(self._ready.pop(0))

    def _resume(self) -> None:
        self.pauses -= 1
        while self._backlog and self.is_alive and not self.pauses:
            self.take(*self._backlog.popleft())

    # What asyncio needs of an event loop.

    def time(self) -> float:
        return self.world.now

    def call_at(
        self, when: float, callback: Act, *args: object, context: Context | None = None
    ) -> Handle:
        handle = Handle(callback, args, context)
        self.world.after(max(when - self.world.now, TURN), self, handle)
        return handle

    def call_later(
        self, delay: float, callback: Act, *args: object, context: Context | None = None
    ) -> Handle:
        return self.call_at(self.time() + delay, callback, *args, context=context)

    def call_soon(self, callback: Act, *args: object, context: Context | None = None) -> Handle:
        self._ready.append(handle := Handle(callback, args, context))
        if len(self._ready) == 1:
            self.later(TURN, self._turn)
        return handle

    def create_future(self) -> "asyncio.Future[Any]":
        return asyncio.Future(loop=cast(asyncio.AbstractEventLoop, self))

    def create_task(self, work: Coroutine[Any, Any, Any], **_: object) -> Task:
        self._tasks[task := Task(work, self)] = None
        task.add_done_callback(self._ended)
        return task

    def get_debug(self) -> bool:
        return False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only the collector calls it, and when that runs is not repeatable."""

    def _turn(self) -> None:
        handles, self._ready = self._ready, []
        for handle in handles:
            handle()

    def _ended(self, task: Task) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error and self.is_alive and not isinstance(error, Error | OSError):
            self.world.failure = self.world.failure or error


def this_node() -> Any:
    return asyncio.get_running_loop()
