"""Slices in executors: what is sent to one, and what the worker keeps of its reply."""

import asyncio
import os
from collections.abc import Callable
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from foresum import native
from foresum.engine import Engine
from foresum.executors import Call, Executors
from foresum.executors.pool import GRACE
from foresum.model.errors import Unavailable
from foresum.model.messages.tasks import Merge, Read, RollupRead, Scan, ShardRead
from foresum.model.pieces import PiecesMissing
from foresum.synopses.samples.loan import PackLoan, UnreadablePack
from foresum.tables.stores import s3
from foresum.tables.stores.holding import HOLDINGS
from foresum.worker.host import WorkerHost
from foresum.worker.kinds import Order, kind_of, perform
from foresum.worker.memory import ENGINE_PART, Memory
from foresum.worker.work import (
    MOST_CHUNKS,
    Abort,
    Job,
    Pause,
    Product,
    Result,
    Resume,
    Slice,
    Work,
)

SPARE_EXECUTORS = 2
"""One for a scan, and one for the read that passes it."""
LOSERS_GRACE, MOST_LOSERS = 2.0, 2
"""So many tasks that other workers have won may go on for so long, as a worker that loses races has
little of its core to give. To kill an executor would lose its caches, which would make later reads
late, and so have more of them raced."""
NICENESS = 3
"""Executors yield the core to the worker's own process, whose silence would have work redone.
At 10, they had a tenth of the core or less whenever it was sending packs or runs."""


def start_executors(folder: Path, memory_mb: int) -> Executors:
    engine_mb = int(memory_mb * ENGINE_PART)
    return Executors(folder / "spill", memory_mb, engine_mb, spare=SPARE_EXECUTORS, warm=_warm)


def _warm(engine: Engine) -> None:
    os.nice(NICENESS)
    engine.warm()
    native.is_ready()  # loads the compiled loops, or has them compiled meanwhile


def _within(engine: Engine, engine_mb: int, function: Callable[..., Any], *args: object) -> Any:
    engine.limit_memory(engine_mb)
    return function(engine, *args)


class Runner:
    def __init__(
        self,
        host: WorkerHost,
        executors: Executors,
        memory: Memory,
        is_behind: Callable[[Job], bool],
        finished: Callable[[Slice, Result], object],
    ) -> None:
        self._host, self._executors, self._finished = host, executors, finished
        self._memory, self._is_behind = memory, is_behind
        self._calls: dict[Slice, Call[Any]] = {}
        """Of the slices that have not finished."""
        self._losers: dict[Call[Any], asyncio.TimerHandle] = {}

    def start(self, begun: Slice) -> None:
        try:
            call = self._calls[begun] = self._call(begun)
        except Exception as error:  # the worker is short of processes or files, say
            asyncio.get_running_loop().call_soon(self._finished, begun, Result(0.0, 0, [], error))
        else:
            call.result.add_done_callback(lambda _: self._hear(begun, call))

    def steer(self, order: Pause | Resume | Abort) -> None:
        if (call := self._calls.get(order.slice)) is None:
            return
        if not isinstance(order, Abort):
            (call.pause if isinstance(order, Pause) else call.resume)()
        elif call.executor and _lost_a_race(order.slice) and len(self._losers) < MOST_LOSERS:
            call.is_wanted = False
            call.resume()  # its reply is taken as usual, with the packs that it has decoded
            self._losers[call] = asyncio.get_running_loop().call_later(LOSERS_GRACE, call.cancel)
        else:
            call.cancel()

    def bytes_moved(self, begun: Slice) -> int:
        call = self._calls.get(begun)
        return call.bytes_moved() if call else 0

    def _call(self, begun: Slice) -> Call[Any]:
        engine_mb = self._memory.engine_mb(any(work.may_borrow for work in begun.works))
        start = partial(self._executors.start, _within, engine_mb)
        if chore := begun.chore:
            return start(chore.function, *chore.args)
        work, loan = begun.works[0], PackLoan()
        if packs := (kind := kind_of(work.task)).packs(work.task):
            loan = self._host.packs.lend(packs, kind.columns(work.task, work.job.spec))
        orders = [_order(each, begun, self._is_behind(each.job)) for each in begun.works]
        specs, lookups = [order.spec for order in orders], work.inputs.lookups.values()
        reused = [*loan.reused, *specs, work.job.spec.layout, *lookups]
        context = self._host.context(loan)
        reused += [context.source, context.folder]
        context.source = context.source.holding(HOLDINGS.loan_to_jobs)
        return start(perform, context, orders, reused=reused, settles=kind.settles)

    def _hear(self, begun: Slice, call: Call[Any]) -> None:
        if timer := self._losers.pop(call, None):
            timer.cancel()
        if call.result.cancelled():  # for a while, the executor could still write files
            asyncio.get_running_loop().call_later(4 * GRACE, self._finish, begun, call)
        else:
            self._finish(begun, call)

    def _finish(self, begun: Slice, call: Call[Any]) -> None:
        try:
            if call.result.cancelled():
                raise Unavailable("the slice was aborted")
            products, size = self._take(begun, call.result.result())
            result = Result(call.cpu, size, products)
        except Exception as error:
            result = Result(call.cpu, 0, [], self._explain(begun, error))
        del self._calls[begun]
        self._finished(begun, result)

    def _take(self, ended: Slice, reply: Any) -> tuple[list[Product], int]:
        if ended.chore is not None:
            return [reply], ended.chore.reads
        made, size, decoded = reply
        self._host.packs.take_back(decoded)
        return made, size

    def _explain(self, failed: Slice, error: Exception) -> Exception:
        if not (isinstance(error, UnreadablePack) and failed.works):
            return error
        store, task = self._host.packs, failed.works[0].task
        store.remove(error.pack_id)
        lacking = [pack.id for pack in kind_of(task).packs(task) if not store.has(pack.id)]
        return PiecesMissing(str(error), lacking)


def _lost_a_race(aborted: Slice) -> bool:
    """Whether its reads or its merge were all recalled, though their jobs go on."""
    short = (w for w in aborted.works if isinstance(w.task, Read | RollupRead | ShardRead | Merge))
    return sum(w.state == "over" and not w.job.is_forgotten for w in short) == len(aborted.turns)


def _order(work: Work, begun: Slice, is_behind: bool) -> Order[Any]:
    """A planner that is behind is sent no more runs: it could not say in time that it is full."""
    if isinstance(work.task, Scan):
        kept_rows = 0 if work.is_reporting else work.task.kept_rows
        task = replace(work.task, chunks=begun.chunks, kept_rows=kept_rows)
        if is_behind:
            task = replace(task, inline_rows=0, kept_rows=0)
        is_remote = work is begun.works[0] and s3.is_url(begun.chunks[0].path)
        ahead = list(islice(work.queue.values(), MOST_CHUNKS * is_remote))
        job, cuts_first = work.job, work.cuts_first or work.job.is_frugal
        return Order(
            job.name, job.spec, task, work.inputs, work.run, cuts_first, ahead, job.is_frugal
        )
    is_frugal = work.job.is_frugal and work.failures == 1  # later tries have all the memory again
    what = work.job.name, work.job.spec, work.task, work.inputs
    return Order(*what, is_frugal=is_frugal, is_urgent=work.is_urgent)
