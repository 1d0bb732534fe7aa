"""The queue before a planner's executors, in which no job's call can hold up another's.

Most calls take milliseconds, so only a few run at once: those that jobs need to be ready first, and
users in turn. One that runs for longer stops counting, and another executor starts beside it. On a
starved machine all calls are slow, and new executors, which must be sent every table, would only
make them slower. So a call is long only if it also takes several times as long as compiles now do,
and has spent its time at work: not in waiting for a core or for this loop, nor in loading a table.
Memory limits how many there can be, so when none is left the newest slow call is ended and put off.
It starts again, never to be put off again, when the slow calls leave room for the quick ones. Only
CPU makes a call slow. One that is merely very late goes last, and may then take another's place.

A call that ends or stalls its executor is tried a few times, and then fails with the cause.
"""

import asyncio
import signal
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from math import inf
from statistics import median
from typing import Any

from foresum.engine import Engine
from foresum.executors import Call, Executors
from foresum.executors.confinement import limiting_cpu
from foresum.model.disks import Hindered, machine_fault
from foresum.model.errors import Crashed, Error, OutOfMemory, QueryError, Unavailable
from foresum.model.tuning import PlannerTuning
from foresum.planner import Computation
from foresum.scheduler.blame import HINDERED_SECONDS

COMPILING, FINISHING, LEAD = "compiling", "finishing", 1.0
"""Their calls go up to so many seconds ahead of estimates, of which a job may need many. A submit
and the workers wait for the first, and the second is the last thing that a job needs."""
UNUSUAL, RECENT = 8, 15
LOADED_BYTES_A_SECOND = 100e6
"""Of CPU. An executor takes in a table's summaries, and indexes them, at least so quickly."""
LATE = 20
"""A call that has not had the CPU of a slow one keeps its place for so many times as long."""
STALLED = 5
"""A call that lasts so many times its limit of CPU, without reaching it, is started again."""
Meter = Callable[[float], None]
"""It is told a call's further seconds of CPU as the call runs, even in a try that is lost."""


class OutOfCpu(QueryError):
    """A call reached its limit."""


@dataclass(eq=False)
class Ticket:
    computation: Computation
    seconds: float
    """Of CPU, that it may use. So neither a pause nor a busy machine fails a query."""
    result: "asyncio.Future[Any]"
    queued: float
    meter: Meter | None = None
    metered: float = 0.0
    """What the meter has been told of the present try."""
    began: float = inf
    ends: float = inf
    tries: int = 0
    rests_until: float = 0.0
    hindered: float = 0.0
    """The seconds that it has rested after refusals. A pause of this process adds none."""
    is_working: bool = False
    """Whether the present try has had more CPU than a quick call takes."""
    is_slow: bool = False
    """Whether any try has had the CPU of a slow call."""
    was_put_off: bool = False

    @property
    def user(self) -> str:
        return self.computation.user


class CallQueue:
    def __init__(self, executors: Executors, tuning: PlannerTuning) -> None:
        self._executors, self._tuning = executors, tuning
        self._loop = asyncio.get_running_loop()
        self._waiting: list[Ticket] = []
        self._running: dict[Ticket, Call[Any]] = {}
        self._served: dict[str, float] = {}
        """When each user's last call began."""
        self._compiles = deque([0.0], maxlen=RECENT)
        """The seconds that the latest took."""
        self._timer: asyncio.TimerHandle | None = None

    def submit(
        self, computation: Computation, seconds: float, meter: Meter | None = None
    ) -> "asyncio.Future[Any]":
        """Cancel the result to withdraw the call."""
        ticket = Ticket(computation, seconds, self._loop.create_future(), self._loop.time(), meter)
        ticket.result.add_done_callback(lambda _: self._abandon(ticket))
        self._waiting.append(ticket)
        self._dispatch()
        return ticket.result

    def withdraw(self, job: str) -> None:
        for ticket in [*self._waiting, *self._running]:
            if ticket.computation.job == job:
                ticket.result.cancel()

    def _abandon(self, ticket: Ticket) -> None:
        if ticket in self._running:
            ticket.ends = min(ticket.ends, self._loop.time() + self._tuning.cancel_grace)

    def _dispatch(self) -> None:
        now = self._loop.time()
        for ticket in [ticket for ticket in self._running if now > ticket.ends]:
            self._running.pop(ticket).cancel()
            self._retry(ticket, Unavailable("its executor stalled"))
        self._waiting = [ticket for ticket in self._waiting if not ticket.result.done()]
        while self._start_next(now):
            pass
        if not (self._running or self._waiting):
            self._served.clear()
        elif self._timer is None:
            self._timer = self._loop.call_later(self._tuning.quick_call / 2, self._tick)

    def _tick(self) -> None:
        self._timer = None
        for ticket, call in self._running.items():
            _read_meter(ticket, call)
            quick = self._tuning.quick_call + call.sent / LOADED_BYTES_A_SECOND
            if not ticket.is_working and self._loop.time() - ticket.began >= quick:
                ticket.is_working = call.cpu_so_far() >= quick
            if ticket.is_working and not ticket.is_slow:
                ticket.is_slow = call.cpu_so_far() >= self._tuning.slow_call
        self._dispatch()

    def _start_next(self, now: float) -> bool:
        tuning = self._tuning
        long = min(max(tuning.quick_call, UNUSUAL * median(self._compiles)), tuning.slow_call)
        quick = (
            now - t.began < (long if t.is_working else tuning.slow_call) for t in self._running
        )
        if sum(quick) >= tuning.executors:
            return False
        refused: set[tuple[str, bool, bool]] = set()
        for ticket in sorted(self._waiting, key=self._place):
            kind = ticket.user, ticket.was_put_off, ticket.is_slow
            if kind not in refused and now >= ticket.rests_until:
                if self._make_room(ticket, now):
                    self._start(ticket, now)
                    return True
                refused.add(kind)
        return False

    def _place(self, ticket: Ticket) -> tuple[float, float]:
        turn = max(ticket.queued, self._served.get(ticket.user, 0.0))
        purpose = ticket.computation.purpose
        if purpose == COMPILING or (purpose == FINISHING and ticket.computation.is_urgent):
            turn -= LEAD
        elif not ticket.computation.is_urgent:
            turn += self._tuning.demotion
        return turn, ticket.queued

    def _make_room(self, ticket: Ticket, now: float) -> bool:
        most, running = self._tuning.most_executors, list(self._running)
        own = [other for other in running if other.user == ticket.user]
        if ticket.was_put_off:
            staying = [other for other in running if ticket.is_slow or other.was_put_off]
            mine = sum(other.user == ticket.user for other in staying)
            if len(staying) >= most - self._tuning.executors or mine >= most // 2 - 1:
                return False
        if len(running) < most and len(own) < most // 2:
            return True
        if victim := self._victim(own if len(own) >= most // 2 else running, now):
            self._running.pop(victim).cancel()
            victim.was_put_off = True
            self._waiting.append(victim)
        return victim is not None

    def _victim(self, rivals: list[Ticket], now: float) -> Ticket | None:
        rivals = [other for other in rivals if not other.was_put_off]
        if slow := [other for other in rivals if other.is_slow]:
            counts = Counter(other.user for other in self._running)
            return max(slow, key=lambda other: (counts[other.user], other.began))
        late = [other for other in rivals if now - other.began > LATE * self._tuning.slow_call]
        return min(late, key=lambda other: other.began, default=None)

    def _start(self, ticket: Ticket, now: float) -> None:
        self._waiting.remove(ticket)
        if ticket.result.done():
            return
        ticket.began = self._served[ticket.user] = now
        ticket.ends, ticket.metered = now + STALLED * ticket.seconds, 0.0
        wanted, ticket.is_working = ticket.computation, False
        try:
            call = self._executors.start(
                _within, ticket.seconds, wanted.function, *wanted.args, reused=wanted.reused
            )
        except OSError as error:
            fault = machine_fault(error, f"cannot start an executor: {error}")
            if not self._wait_out(ticket, fault):
                _fail(ticket, fault)
            return
        self._running[ticket] = call
        call.result.add_done_callback(lambda _: self._end(ticket, call))

    def _end(self, ticket: Ticket, call: Call[Any]) -> None:
        error = None if call.result.cancelled() else call.result.exception()
        if self._running.get(ticket) is not call:
            return
        del self._running[ticket]
        _read_meter(ticket, call)
        if ticket.computation.purpose == COMPILING:
            self._compiles.append(self._loop.time() - ticket.began)
        if isinstance(error, Crashed) and error.signum == signal.SIGPROF:
            limit, purpose = f"{ticket.seconds:g} s", ticket.computation.purpose
            _fail(ticket, OutOfCpu(f"the query took over the limit of {limit} while {purpose}"))
        elif isinstance(error, Crashed | OutOfMemory | Unavailable):
            if not (isinstance(error, Unavailable) and self._wait_out(ticket, error)):
                self._retry(ticket, error)
        elif error is not None:
            _fail(ticket, error)
        elif not ticket.result.done():
            ticket.result.set_result(call.result.result())
        self._dispatch()

    def _wait_out(self, ticket: Ticket, fault: Unavailable) -> bool:
        """False if a caller is waiting to be told. Only an outage, as of a disk, has no limit."""
        purpose, rest = ticket.computation.purpose, self._tuning.failure_rest
        if not ticket.computation.job or purpose == COMPILING:
            return False
        ticket.hindered += rest if isinstance(fault, Hindered) else 0.0
        if ticket.hindered > HINDERED_SECONDS:
            _fail(ticket, Error(f"{purpose} has failed for {HINDERED_SECONDS:g} s: {fault}"))
        else:
            ticket.rests_until = self._loop.time() + rest
            self._waiting.append(ticket)
        return True

    def _retry(self, ticket: Ticket, error: Error) -> None:
        ticket.tries += 1
        if ticket.tries < self._tuning.tries and not isinstance(error, OutOfMemory):
            self._waiting.append(ticket)
        else:
            _fail(ticket, type(error)(f"while {ticket.computation.purpose}, {error}"))


def _within(engine: Engine, seconds: float, function: Callable[..., Any], *args: object) -> Any:
    """In the executor, which the kernel ends once the call has had so much CPU."""
    with limiting_cpu(seconds):
        return function(engine, *args)


def _read_meter(ticket: Ticket, call: Call[Any]) -> None:
    if ticket.meter and (more := call.cpu_so_far() - ticket.metered) > 0:
        ticket.metered += more
        ticket.meter(more)


def _fail(ticket: Ticket, error: BaseException) -> None:
    if not ticket.result.done():
        ticket.result.set_exception(error)
