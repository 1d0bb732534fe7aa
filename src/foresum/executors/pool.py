"""A node's executors, as its event loop uses them.

A call goes to the idle executor that was used last, whose caches are warmest, or else to a new one.
But some calls *settle*: they keep much that is slow to make, such as open segments. Those go to the
executor that has had most of them, and others leave that one free. An executor is replaced when it
crashes, runs out of memory or is cancelled, and is let go when it has been idle for a while, so
that an idle node stays small. A node that is short of memory has them `shed`.
"""

import asyncio
import logging
import shutil
import signal
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import count
from operator import attrgetter
from pathlib import Path
from typing import Any, Generic, TypeVar

from foresum.engine import Engine
from foresum.executors.executor import Reply
from foresum.executors.fork_server import ForkServer, Settings
from foresum.executors.known import MOST_BYTES, Known
from foresum.executors.messages import Received, channel
from foresum.executors.sizes import anonymous_bytes, bytes_moved, cpu_seconds
from foresum.model.disks import Hindered
from foresum.model.errors import Crashed, Error, OutOfMemory
from foresum.system import files_under

T = TypeVar("T")

IDLE_SECONDS = 20.0
SPARE_MB = 384
"""A larger executor is not kept as a spare. Allocators keep much of what a large query frees."""
LEAST_WORTH_ENDING = 16 << 20
GRACE = 0.05
"""A cancelled call may end by itself in this time, which saves its executor's caches."""
THREADED_BYTES = 1 << 20
"""A larger call is copied on a thread."""
MOST_RESTARTS = 2
"""Of a paused call that is ended for its memory. Then it counts as too large."""
_SETTLED = attrgetter("settled")
log = logging.getLogger(__name__)


class CrowdedOut(OutOfMemory):
    """A call was put off too often, to make room for others. It may well fit by itself."""


class Call(Generic[T]):
    """One run of a function. Cancelling `result` ends it."""

    def __init__(self, begin: Callable[["Call[T]"], None]) -> None:
        self._begin: Callable[[Call[T]], None] | None = begin
        self._restarts = 0
        self.executor: _Executor | None = None
        """None once it has been put off, until it is resumed."""
        self.result: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self.cpu = 0.0
        """The seconds of CPU that it took, once it has a result."""
        self.sent = 0
        """The bytes that its executor had to be sent."""
        self.is_wanted = True
        """If not, its files may be deleted under it."""
        self.result.add_done_callback(self._let_go)

    def cpu_so_far(self) -> float:
        """Unlike `cpu`, this grows while the call runs."""
        if (executor := self.executor) and executor.call is self and executor.pid:
            return max(0.0, cpu_seconds(executor.pid) - executor.clock)
        return self.cpu

    def bytes_moved(self) -> int:
        """A count that changes whenever the call reads or writes a file."""
        executor = self.executor
        return bytes_moved(executor.pid) if executor and executor.pid else 0

    def pause(self) -> None:
        if self.executor:
            self.executor.set_paused(self, True)

    def resume(self) -> None:
        if self.executor:
            self.executor.set_paused(self, False)
        elif self._begin and not self.result.done():
            self._begin(self)

    def put_off(self) -> None:
        """Its executor has been taken away."""
        self.executor, self._restarts = None, self._restarts + 1
        if self._restarts > MOST_RESTARTS and not self.result.done():
            self.result.set_exception(
                CrowdedOut(*_too_large("it keeps crowding out other work").args)
            )

    def cancel(self) -> None:
        """The executor is killed unless the call ends within its `GRACE`."""
        self.result.cancel()

    def _let_go(self, _: object) -> None:
        self._begin = None  # which holds its arguments


class Executors:
    def __init__(
        self,
        folder: Path,
        memory_mb: int,
        engine_mb: int,
        most: int = 4,
        spare: int = 1,
        warm: Callable[[Engine], object] = Engine.warm,
        reused_bytes: int = MOST_BYTES,
    ) -> None:
        """Forks this process: do it after importing what calls need, and before starting threads.

        Each executor has `memory_mb`, of which DuckDB may use `engine_mb` before it spills to
        `folder`. `run` keeps at most `most` busy, and `spare` are kept however long they idle.
        `warm` is run once in their parent, on the engine that each inherits. Each keeps about
        `reused_bytes` of what earlier calls have `reused`.
        """
        self._reused_bytes = reused_bytes
        self._settings, self._spare = Settings(folder.absolute(), memory_mb, engine_mb, warm), spare
        self._server: ForkServer | None = ForkServer(self._settings)
        self._is_watched = False
        self._all: set[_Executor] = set()
        self._idle: dict[_Executor, asyncio.TimerHandle] = {}
        self._turns = asyncio.Semaphore(most)
        self._numbers = count()
        self._readable: tuple[str, ...] = ()
        self.is_busy = asyncio.Event()
        """Set by each call, and cleared once `shed` or `has_calls` finds none."""

    async def run(
        self, function: Callable[..., T], /, *args: object, reused: Iterable[object] = ()
    ) -> T:
        """As `start`, but in turn, and with a second try if the executor dies."""
        reused = list(reused)
        async with self._turns:
            with suppress(Crashed):
                return await self.start(function, *args, reused=reused).result
            return await self.start(function, *args, reused=reused).result

    def start(
        self,
        function: Callable[..., T],
        /,
        *args: object,
        reused: Iterable[object] = (),
        settles: bool = False,
    ) -> Call[T]:
        """Begin `function(engine, *args)` now. It must be importable, and the rest picklable.

        `reused` names immutable instances within `args` that later calls may hold too. An executor
        is sent each once. Besides the function's own errors, the result may be `OutOfMemory`,
        `Crashed`, or `Unavailable` if the machine is at fault.
        """
        call = Call[T](partial(self._begin, function, args, list(reused), settles))
        call.resume()
        return call

    def size(self) -> int:
        """The bytes that the executors have now, beyond what they share with their parent."""
        inherited = anonymous_bytes(self._server.pid) if self._server else 0
        for each in self._all:
            each.size = max(0, anonymous_bytes(each.pid) - inherited) if each.pid else 0
        return sum(each.size for each in self._all)

    def shed(self, wanted: int, most_running: int | None) -> int:
        """End executors to free the `wanted` bytes, by their last `size`. Returns those freed.

        One that is running is ended only if it has over `most_running`. At None, no call is.
        """
        freed = 0
        for executor in sorted(self._all, key=lambda each: (each.call is not None, -each.size)):
            call, size = executor.call, executor.size
            if call and (most_running is None or not executor.is_paused):
                if most_running is not None and size > most_running:
                    executor.end(_too_large(f"it had taken {size >> 20} MB"))
                    freed += size
            elif freed < wanted and size > LEAST_WORTH_ENDING:
                executor.end()
                freed += size
                if call:
                    call.put_off()
        self.has_calls()
        return freed

    def has_calls(self) -> bool:
        """If there are none, this clears `is_busy`."""
        if not (found := any(executor.call for executor in self._all)):
            self.is_busy.clear()
        return found

    def fill(self) -> None:
        """Start the spares, so that no call waits for a new executor's first query."""
        for _ in range(self._spare - len(self._all)):
            warming = Call[None](lambda _: None)
            self._spawn().begin(warming, Engine.warm, (), (), self._readable)
            warming.result.add_done_callback(lambda done: done.cancelled() or done.exception())

    def clear_scratch(self) -> None:
        """End each executor that has files, once its call is over. DuckDB keeps some for good."""
        owners = {str(executor.number): executor for executor in self._all}
        for folder in self._settings.folder.glob("*"):
            if (owner := owners.get(folder.name)) is None:
                shutil.rmtree(folder, ignore_errors=True)
            elif files_under(folder):
                owner.retire()

    def retire(self) -> None:
        """End every executor, once its call is over."""
        for executor in list(self._all):
            executor.retire()

    def close(self) -> None:
        """Kill every executor. A later call starts afresh."""
        server, self._server = self._server, None
        for executor in list(self._all):
            executor.end(Hindered("the executors' parent has ended"))
        if server is not None:
            if self._is_watched:
                with suppress(RuntimeError):  # the loop has ended
                    asyncio.get_running_loop().remove_reader(server.orders)
            self._is_watched = False
            server.close()

    def _begin(
        self,
        function: Callable[..., T],
        args: tuple[object, ...],
        reused: list[object],
        settles: bool,
        call: Call[T],
    ) -> None:
        if self._idle:
            executor = (max if settles else min)(reversed(self._idle), key=_SETTLED)
            self._idle.pop(executor).cancel()
        else:
            executor = self._spawn()
        executor.settled += settles
        self.is_busy.set()
        executor.begin(call, function, args, reused, self._readable)

    def _hear_server(self) -> None:
        if not (started := self._server and self._server.take_started()):
            self.close()
            return
        for executor in self._all:
            if executor.number == started[0]:
                executor.pid = started[1]

    def _spawn(self) -> "_Executor":
        self._server = self._server or ForkServer(self._settings)
        if not self._is_watched:
            asyncio.get_running_loop().add_reader(self._server.orders, self._hear_server)
            self._is_watched = True
        number = next(self._numbers)
        known = Known(self._reused_bytes)
        executor = _Executor(self._server, number, known, self._rest, self._forget, self._end_idle)
        self._all.add(executor)
        return executor

    def _rest(self, executor: "_Executor", reply: Reply) -> None:
        self._readable = reply.readable or self._readable
        loop = asyncio.get_running_loop()
        self._idle[executor] = loop.call_later(
            IDLE_SECONDS, self._retire, executor, reply.private_mb
        )

    def _retire(self, executor: "_Executor", private_mb: int) -> None:
        is_home = executor.settled and executor is max(self._all, key=_SETTLED)
        if (len(self._idle) > self._spare and not is_home) or private_mb > SPARE_MB:
            executor.end()
            self.fill()

    def _end_idle(self) -> None:
        """What killed one may have killed these too, and a call's next try must be a real one."""
        for executor in list(self._idle):
            executor.end()

    def _forget(self, executor: "_Executor") -> None:
        self._all.discard(executor)
        if timer := self._idle.pop(executor, None):
            timer.cancel()


class _Executor:
    def __init__(
        self,
        server: ForkServer,
        number: int,
        known: Known,
        on_idle: Callable[["_Executor", Reply], None],
        on_end: Callable[["_Executor"], None],
        on_killed: Callable[[], None],
    ) -> None:
        self._server, self.number, self._on_idle, self._on_end = server, number, on_idle, on_end
        self._on_killed, self._loop = on_killed, asyncio.get_running_loop()
        self.call: Call[Any] | None = None
        self.settled = 0
        """It has been given so many calls that settle."""
        self.size = self.pid = 0
        """The pid, once it is known, serves only to read what the process uses."""
        self.clock = 0.0
        """The seconds of CPU that it had had at its last reply."""
        self.is_paused = self.is_last_call = self._is_ended = False
        self._sending: asyncio.Future[None] | None = None
        self._known = known
        self._socket, theirs = channel()
        self._socket.setblocking(False)
        with theirs, suppress(OSError):  # if the server has died, the pool is about to hear of it
            server.start(number, theirs)
        self._loop.add_reader(self._socket, self._hear)

    def begin(
        self,
        call: Call[T],
        function: Callable[..., T],
        args: tuple[object, ...],
        reused: Iterable[object],
        readable: tuple[str, ...],
    ) -> None:
        self.call, call.executor = call, self
        call.result.add_done_callback(lambda _: self._abandon(call))
        try:
            message = self._known.compose((function, args), reused, readable)
            call.sent = message.size
            if message.size < THREADED_BYTES:
                message.send(self._socket)
            else:
                self._sending = self._loop.run_in_executor(None, message.send, self._socket)
                self._sending.add_done_callback(self._sent)
        except Exception as error:
            self.end(_unsent(error))

    def set_paused(self, call: Call[Any] | None, is_paused: bool) -> None:
        if call is self.call and is_paused != self.is_paused and not self._is_ended:
            self.is_paused = is_paused
            self._server.signal(self.number, signal.SIGSTOP if is_paused else signal.SIGCONT)

    def retire(self) -> None:
        self.is_last_call = True
        if self.call is None:
            self.end()

    def end(self, error: BaseException | None = None) -> None:
        call, self.call = self.call, None
        if call is not None and error is not None and not call.result.done():
            call.result.set_exception(error)
        if self._is_ended:
            return
        self._is_ended = True
        self._server.signal(self.number, signal.SIGKILL)
        if not self._loop.is_closed():
            self._loop.remove_reader(self._socket)
        if self._sending is None:
            self._socket.close()
        self._known = Known()
        self._on_end(self)

    def _sent(self, sending: asyncio.Future[None]) -> None:
        if sending is self._sending:
            self._sending = None
            if self._is_ended:
                self._socket.close()
        if not sending.cancelled() and (error := sending.exception()):
            self.end(_unsent(error))

    def _hear(self) -> None:
        try:
            reply: Reply = Received(self._socket).load()
        except BlockingIOError:
            return
        except Exception as failure:
            self.end(_unsent(failure))
            return
        call, error = self.call, reply.error
        self.set_paused(call, False)  # the order may have crossed the reply
        self.call, self.clock = None, reply.clock
        is_odd = isinstance(error, Crashed) or not isinstance(error, Error | None)
        # A job's files are deleted as it ends, while its cancelled calls still have their grace.
        if is_odd and not (
            isinstance(error, FileNotFoundError)
            and call
            and (call.result.cancelled() or not call.is_wanted)
        ):
            log.warning("a call failed in its executor", exc_info=error)
        if isinstance(error, Crashed) and error.signum == signal.SIGKILL:
            self._on_killed()
        if reply.is_spent or self.is_last_call:
            self.end()
        else:
            self._on_idle(self, reply)
        if call is not None and not call.result.done():
            call.cpu = reply.cpu
            if error is None:
                call.result.set_result(reply.value)
            else:
                call.result.set_exception(error)

    def _abandon(self, call: Call[Any]) -> None:
        if call is self.call:
            self._loop.call_later(0.0 if self.is_paused else GRACE, self._kill_if_running, call)

    def _kill_if_running(self, call: Call[Any]) -> None:
        if call is self.call:
            self.end()


def _too_large(detail: str) -> OutOfMemory:
    return OutOfMemory(f"the query needs more memory than it may have ({detail})")


def _unsent(error: BaseException) -> BaseException:
    is_passing = isinstance(error, OSError | MemoryError)
    return Hindered(f"cannot reach an executor: {error!r}") if is_passing else error
