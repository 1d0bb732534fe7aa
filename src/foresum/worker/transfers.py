"""What a task exchanges with other nodes: lookups, packs and runs before it, and pages after."""

import asyncio
import random
from collections import defaultdict

import pyarrow as pa

from foresum.model.codec import table_from_bytes
from foresum.model.control import GetBlob, PutPage
from foresum.model.errors import Error
from foresum.model.snapshot import Page, Run
from foresum.model.tasks import Gather, Held, Reduce
from foresum.wire import Link, Ping
from foresum.worker import sampling
from foresum.worker.held import FetchRuns, HeldRuns
from foresum.worker.host import WorkerHost
from foresum.worker.kinds import kind_of
from foresum.worker.retrying import insist
from foresum.worker.work import Inputs, Missing, Store, Work

DIALS, FETCHES, SERVINGS, UPLOADS = 32, 6, 4, 2
"""How many of each run at once."""
FETCH_TIMEOUT, FETCH_TRIES = 15.0, 3
"""A reduce makes a fetch for each worker, and a run that it cannot get is scanned again."""
PING_GAP = 1.0
BLOB_TIMEOUT = 30.0
CACHED_LOOKUPS = 8
GATHERED_BYTES, LEAST_PARKED_BYTES = 128 << 20, 1 << 20
"""A partition may hold all of a quantile's values. Past this, its large parts are kept on disk."""


async def _await_runs(link: Link, request: FetchRuns) -> dict[str, pa.Table]:
    """Every reducer calls on a holder at once, so it is given as long as it shows signs of life."""
    reply = link.begin_call(request, dict[str, pa.Table])
    try:
        while not (await asyncio.wait([reply], timeout=PING_GAP))[0]:
            await link.call(Ping(), type(None), FETCH_TIMEOUT)
        return reply.result()
    finally:
        reply.cancel()


class Transfers:
    def __init__(self, host: WorkerHost, held: HeldRuns) -> None:
        self._host = host
        self._held = held
        self._lookups: dict[str, asyncio.Task[pa.Table]] = {}
        self._dials = asyncio.Semaphore(DIALS)
        self._fetches = asyncio.Semaphore(FETCHES)
        self._servings = asyncio.Semaphore(SERVINGS)
        self._uploads = asyncio.Semaphore(UPLOADS)

    async def prepare(self, work: Work) -> Inputs:
        task = work.task
        if isinstance(task, Gather | Reduce):
            return Inputs({}, await self._fetch_runs(task, work.peers))
        if packs := kind_of(task).packs(task):
            lacking = await sampling.ensure_packs(self._host, packs, work.peers)
            if lacking:
                raise Missing("some sample packs cannot be had", lacking)
        blobs = work.job.brief.lookups
        return Inputs({name: await self._lookup(blob) for name, blob in blobs.items()}, [])

    async def store(self, order: Store) -> list[Page]:
        job = order.work.job.name.rpartition("/")[0]  # without its epoch

        async def put(data: memoryview, rows: int) -> Page:
            async with self._uploads:
                link = await self._host.coordinator()
                return Page(await link.call(PutPage(job, data), str, BLOB_TIMEOUT), rows)

        return await asyncio.gather(*(put(*page) for page in order.partition.pages))

    async def serve(self, _: Link | None, request: FetchRuns) -> dict[str, pa.Table]:
        async with self._servings:
            return await asyncio.to_thread(self._held.fetch, request)

    async def _fetch_runs(self, task: Gather | Reduce, peers: dict[str, str]) -> list[Run]:
        by_worker: dict[str, list[Held]] = defaultdict(list)
        for run in task.held:
            by_worker[run.worker].append(run)
        # In one order, every reducer would call on the same peer at the same time.
        workers = random.sample(list(by_worker), len(by_worker))
        parts: dict[str, pa.Table] = {}
        wanted, room = (task.partition, task.span), GATHERED_BYTES

        async def fetch(worker: str) -> None:
            nonlocal room
            ids = [run.id for run in by_worker[worker]]
            while ids and (found := await self._fetch(worker, FetchRuns(ids, *wanted), peers)):
                ids = [name for name in ids if name not in found]
                while found:
                    name, part = found.popitem()
                    room -= part.nbytes
                    is_parked = room < 0 and part.nbytes > LEAST_PARKED_BYTES
                    parts[name] = (
                        await asyncio.to_thread(self._held.park, part) if is_parked else part
                    )

        await asyncio.gather(*map(fetch, workers))
        if lacking := [run.id for run in task.held if run.id not in parts]:
            raise Missing("some held runs cannot be had", lacking)
        return [Run(run.chunks, parts[run.id]) for run in task.held]

    async def _fetch(
        self, worker: str, request: FetchRuns, peers: dict[str, str]
    ) -> dict[str, pa.Table]:
        if worker == self._host.name:
            return await self.serve(None, request)
        if worker not in peers:
            return {}

        async def ask() -> dict[str, pa.Table]:
            await self._host.peer(peers[worker])  # a slow dial holds up no fetch
            async with self._fetches:
                return await _await_runs(await self._host.peer(peers[worker]), request)

        async with self._dials:
            return await insist(ask, f"fetch from {worker}", FETCH_TRIES, FETCH_TIMEOUT) or {}

    async def _lookup(self, blob: str) -> pa.Table:
        loading = self._lookups.pop(blob, None) or asyncio.create_task(self._load(blob))
        self._lookups[blob] = loading
        if len(self._lookups) > CACHED_LOOKUPS:
            del self._lookups[next(iter(self._lookups))]
        try:
            return await loading
        except Error:
            self._lookups.pop(blob, None)
            raise

    async def _load(self, blob: str) -> pa.Table:
        link = await self._host.coordinator()
        return table_from_bytes(await link.call(GetBlob(blob), bytes, BLOB_TIMEOUT))
