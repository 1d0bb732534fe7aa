"""What a task exchanges with other nodes: lookups, packs and runs before it, and pages after.

Runs are pulled, a bounded reply at a time, and what has come goes to a file before much more is
asked for. So what either end has in memory does not depend on the size of the state. Many may call
on one node at once and have to wait their turn, which does not count against a call's time.

Each kind of fetch has its own room at both ends, so that none waits behind one that is giving way.
"""

import asyncio
import random
import weakref
from collections import defaultdict
from pathlib import Path
from time import monotonic
from typing import cast

from msgspec.structs import astuple

from foresum.fold import Extent, Spill
from foresum.model.control import PagePlace, PutPage
from foresum.model.errors import Fenced, Unavailable
from foresum.model.sealing import read_sealed
from foresum.model.snapshot import Page
from foresum.model.tasks import Gather, Held, Reduce
from foresum.wire import Link
from foresum.worker.held import FETCHES, REPLY_BYTES, Fetched, FetchRuns, HeldRuns
from foresum.worker.host import WorkerHost
from foresum.worker.kinds import kind_of
from foresum.worker.packs import ensure_packs
from foresum.worker.retrying import insist
from foresum.worker.semaphore import RankedSemaphore
from foresum.worker.work import Inputs, Missing, Store, Work
from foresum.worker.yielding import RightOfWay, kind_of_fetch

DIALS, UPLOADS = 32, 2
"""How many of each run at once."""
FETCHED_BYTES = 4 * REPLY_BYTES
"""The most that the replies which are awaited may come to."""
FETCH_TIMEOUT, FETCH_TRIES = 15.0, 3
"""A reduce makes a fetch for each worker, and a run that it cannot get is scanned again."""
SPOOLED_BYTES = 2 << 20
BLOB_TIMEOUT, RETRY_SECONDS = 30.0, 0.5


class _Spool:
    """The file that a task's fetches share. Small replies are written together."""

    def __init__(self, spill: Spill) -> None:
        self._spill, self._lock = spill, asyncio.Lock()
        self._waiting: list[memoryview] = []
        self._size = 0
        self.path = spill.create()

    async def append(self, blocks: list[memoryview], least: int = SPOOLED_BYTES) -> None:
        """Empties `blocks`."""
        self._waiting += blocks
        self._size += sum(map(len, blocks))
        blocks.clear()
        if self._size >= least:
            parts, self._waiting, self._size = self._waiting, [], 0
            async with self._lock:
                await asyncio.to_thread(self._spill.append, self.path, parts)


def _rank(work: Work) -> tuple[float, ...]:
    """Jobs that are not ready fetch first, the smallest first, and a task at a time."""
    return not work.is_urgent, work.demand.size_class, *work.order


def _most_bytes(runs: list[Held], span: int) -> int:
    """That one reply may have, of so many partitions of these runs."""
    shares = (min(1.0, span * run.peak / max(1, run.rows)) * run.size for run in runs)
    return min(int(sum(shares)), REPLY_BYTES)


class _Room:
    """For one kind of fetch."""

    def __init__(self) -> None:
        self.dials, self.bytes = RankedSemaphore(DIALS), RankedSemaphore(FETCHED_BYTES)


class Transfers:
    def __init__(self, host: WorkerHost, held: HeldRuns) -> None:
        self._host = host
        self._held = held
        self._rooms = {kind: _Room() for kind in FETCHES}
        self._uploads = asyncio.Semaphore(UPLOADS)
        self.right_of_way = RightOfWay()

    async def prepare(self, work: Work) -> Inputs:
        task = work.task
        if packs := kind_of(task).packs(task):
            lacking = await ensure_packs(self._host, packs, work.peers)
            if lacking:
                raise Missing("some sample packs cannot be had", lacking)
        blobs = work.job.brief.lookups
        if isinstance(task, Gather) or (isinstance(task, Reduce) and task.stage != "answer"):
            blobs = {}
        inputs = Inputs(await self._host.lookups.get_all(blobs) if blobs else {}, [])
        if isinstance(task, Gather | Reduce):
            await self._fetch_runs(work, task, inputs)
        return inputs

    async def store(self, order: Store) -> list[Page]:
        work, task = order.work, cast(Reduce, order.work.task)
        job = work.job.name.rpartition("/")[0]  # without its epoch
        answer = f"{work.job.name} {task.restarts} {task.step} {task.stage}"
        part = repr((task.partition, task.low))

        async def put(number: int, path: Path, rows: int) -> Page:
            async with self._uploads:
                data = await asyncio.to_thread(read_sealed, path)
                path.unlink()
                page = PutPage(job, data, PagePlace(answer, part, str(work.number), number))
                return Page(await self._put(work, page), rows, len(data))

        pages = enumerate(order.partition.pages)
        return await asyncio.gather(*(put(number, *page) for number, page in pages))

    async def _put(self, work: Work, page: PutPage) -> str:
        """A short outage is waited out. A long one is reported, for the job's message."""
        give_up = monotonic() + BLOB_TIMEOUT
        while work.state == "storing":
            try:
                return await self._host.ask_coordinator(page, str, BLOB_TIMEOUT)
            except Unavailable:
                if monotonic() > give_up:
                    raise
                await asyncio.sleep(RETRY_SECONDS)
        raise Fenced("the task is over")

    async def serve(self, _: Link, request: FetchRuns) -> Fetched:
        await self.right_of_way.give_way(type(request))
        return await asyncio.to_thread(self._held.fetch, request)

    async def _fetch_runs(self, work: Work, task: Gather | Reduce, inputs: Inputs) -> None:
        """Add them to `inputs`. The worker's own are read where they lie."""
        bounds = (task.low, task.high) if isinstance(task, Reduce) else ()
        wanted = Extent("", task.partition, task.partition + task.span, *bounds)
        kind = kind_of_fetch(work)
        runs: dict[str, list[Held]] = defaultdict(list)
        for run in task.held:
            runs[run.worker].append(run)

        def request(held: list[Held]) -> FetchRuns:
            return kind(work.job.name, [run.id for run in held], wanted)

        own, lacking = self._held.extents(request(runs.pop(self._host.name, [])))
        inputs.runs.extend(own)
        unreached = list[str]()
        if runs and work.state == "preparing":
            spool = _Spool(Spill(self._held.folder, work.job.name))
            weakref.finalize(inputs, spool.path.unlink, missing_ok=True)
            inputs.runs.append(Extent(str(spool.path)))
            # In one order, every reducer would call on the same peer at the same time.
            fetches = {
                name: self._fetch(work, name, request(held), _most_bytes(held, task.span), spool)
                for name, held in random.sample(list(runs.items()), len(runs))
            }
            for name, missing in zip(fetches, await asyncio.gather(*fetches.values()), strict=True):
                lacking += [run.id for run in runs[name]] if missing is None else missing
                unreached += [name] if missing is None else []
            await spool.append([], least=1)
        if lacking:
            holders = sorted({run.worker for run in task.held if run.id in lacking})
            why = f"cannot fetch the state held on {', '.join(holders[:3])}"
            raise Missing(why, lacking, unreached)

    async def _fetch(
        self, work: Work, worker: str, request: FetchRuns, size: int, spool: _Spool
    ) -> list[str] | None:
        """The ids of the runs that the worker lacks, or None if it cannot be reached.

        No reply has much over `size` bytes.
        """

        async def ask() -> Fetched:
            await self._host.peer(work.peers[worker])  # a slow dial holds up no fetch
            await self.right_of_way.give_way(type(request))
            await room.bytes.acquire(_rank(work), size)  # until the reply is out of memory
            try:
                if work.state != "preparing":
                    return Fetched([])
                link = await self._host.peer(work.peers[worker])
                return await link.call_while_alive(request, Fetched, FETCH_TIMEOUT)
            except BaseException:
                room.bytes.release(size)
                raise

        room = self._rooms[type(request)]
        async with room.dials.held(_rank(work)):
            while worker in work.peers:
                reply = await insist(ask, f"fetch from {worker}", FETCH_TRIES, FETCH_TIMEOUT)
                if reply is None:
                    break
                try:
                    await spool.append(reply.blocks)
                finally:
                    room.bytes.release(size)
                if reply.rest is None:
                    return reply.missing
                request = type(request)(*astuple(reply.rest))
        return None
