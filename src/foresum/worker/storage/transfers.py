"""What a task exchanges with other nodes: lookups, packs and pieces before it, and pages after."""

import asyncio
from collections.abc import Coroutine, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import cast
from weakref import WeakValueDictionary

from foresum.fold import Extent
from foresum.model.codec import packed_page
from foresum.model.errors import Fenced, Unavailable
from foresum.model.messages.control import PagePlace, PutPage
from foresum.model.messages.exchange import CopyOutput, ExchangeRead, RunFragment, Source
from foresum.model.messages.tasks import Gather, Held, Prefetch, Reduce
from foresum.model.pieces import Parts, PiecesMissing, RunRows, Selection, job_lease
from foresum.model.sealing import read_sealed
from foresum.model.snapshot import Page
from foresum.pieces import LeasedPieces, LocalPiece
from foresum.pieces.fetching import Caller, Wanted
from foresum.pieces.sinks import Copy, Spool
from foresum.worker.host import WorkerHost
from foresum.worker.kinds import kind_of
from foresum.worker.queueing.yielding import kind_of_fetch
from foresum.worker.storage.held import extents_of
from foresum.worker.storage.packs import ensure_packs
from foresum.worker.work import Inputs, Store, Work

UPLOADS = 2
"""How many run at once."""
BLOB_TIMEOUT, RETRY_SECONDS = 30.0, 0.5


def caller_of(work: Work) -> Caller:
    """How a task's fetches compete with others."""
    rank = partial(_rank, work)
    return Caller(work.peers, kind_of_fetch(work), rank, lambda: work.state == "preparing")


def _rank(work: Work) -> tuple[float, ...]:
    """Jobs that are not ready fetch first, the smallest first, and a task at a time."""
    return not work.is_urgent, work.demand.size_class, *work.order


def _wanted(run: Held, span: int) -> Wanted:
    """So many partitions of that run."""
    share = min(1.0, span * run.peak / max(1, run.rows))
    return Wanted(run.id, [*filter(None, (run.worker, run.spare))], int(share * run.size))


async def _while_wanted(work: Work, fetches: list[Coroutine[None, None, None]]) -> None:
    """Awaits them all, but ends them if one fails or the task is recalled.

    A call to a holder that has frozen would otherwise keep its room from the tasks that follow.
    """
    waiting = set(map(asyncio.create_task, fetches))
    try:
        while waiting and work.state == "preparing":
            done, waiting = await asyncio.wait(
                waiting, timeout=RETRY_SECONDS, return_when=asyncio.FIRST_EXCEPTION
            )
            await asyncio.gather(*done)
    finally:
        for each in waiting:
            each.cancel()
        await asyncio.gather(*waiting, return_exceptions=True)


class Transfers:
    def __init__(self, host: WorkerHost) -> None:
        self._host = host
        self._uploads = asyncio.Semaphore(UPLOADS)
        self._copying = WeakValueDictionary[str, asyncio.Lock]()
        """By a broadcast's id, so that the tasks which need it at once fetch it once."""

    async def prepare(self, work: Work) -> Inputs:
        try:
            return await self._prepare(work)
        finally:
            if work.state == "over":  # a fetch may have made a file after its job was forgotten
                self._host.pieces.leases.tidy(job_lease(work.job.name))

    async def _prepare(self, work: Work) -> Inputs:
        if isinstance(task := work.task, RunFragment):
            return await self._prepare_fragment(work, task)
        if isinstance(task, CopyOutput):
            await _while_wanted(work, [self._keep_copy(work, task.source)])
        if packs := kind_of(task).packs(task):
            self._host.packs.reserve(work, packs)
            lacking = await ensure_packs(self._host, packs, work.peers)
            if lacking:
                raise PiecesMissing("some sample packs cannot be had", lacking)
        blobs = work.job.spec.lookups
        if isinstance(task, Gather) or (isinstance(task, Reduce) and task.stage != "answer"):
            blobs = {}
        inputs = Inputs(await self._host.lookups.get_all(blobs) if blobs else {}, [])
        if isinstance(task, Gather | Reduce):
            await self._fetch_runs(work, task, inputs)
        return inputs

    async def prefetch(self, order: Prefetch) -> None:
        """It pushes out no pack that this worker is meant to hold."""
        if self._host.packs.can_keep(order.pack):
            with suppress(OSError, MemoryError):  # a task that needs it fetches it, or says why
                await ensure_packs(self._host, [order.pack], order.peers)

    async def store(self, order: Store) -> list[Page]:
        work, task = order.work, cast(Reduce | RunFragment, order.work.task)
        job = work.job.name.rpartition("/")[0]  # without its epoch
        if isinstance(task, RunFragment):
            answer, part = work.job.name, task.id
        else:
            answer = f"{work.job.name} {task.restarts} {task.step} {task.stage}"
            part = repr((task.partition, task.low))

        async def put(number: int, path: Path, rows: int) -> Page:
            async with self._uploads:
                data = await asyncio.to_thread(read_sealed, path)
                path.unlink()
                place = PagePlace(answer, part, str(work.number), number, len(data))
                page = PutPage(job, await asyncio.to_thread(packed_page, data), place)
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

    async def fetch_parts(
        self, work: Work, wanted: Sequence[Wanted], parts: Parts, user: object
    ) -> list[LocalPiece]:
        """Those parts of each of the job's pieces, in order. Raises `PiecesMissing`.

        The worker's own pieces are read where they lie. The others are in one file, which is
        deleted once `user` is collected.
        """
        pieces, found = self._host.pieces.store.of(job_lease(work.job.name)), {}
        for each in wanted:
            if self._host.name in each.holders:
                with suppress(PiecesMissing):
                    found[each.id] = pieces.open(each.id).select(parts)
        if others := [each for each in wanted if each.id not in found]:
            found |= await self._spool(work, others, parts, Spool(pieces, user))
        return [found[each.id] for each in wanted]

    async def _prepare_fragment(self, work: Work, task: RunFragment) -> Inputs:
        async def fetch(read: ExchangeRead) -> None:
            far = (each for each in read.sources if each.holder not in inputs.at_hand)
            wanted = [Wanted(each.id, each.holders, each.size) for each in far]
            for part in await self.fetch_parts(work, wanted, Parts(read.first, read.end), inputs):
                inputs.parts[read.relation, part.piece.id] = part

        inputs = Inputs(await self._host.lookups.get_all(task.lookups), [])
        inputs.at_hand.update(await self._at_hand(work))
        copies = [self._keep_copy(work, source) for source in task.broadcasts]
        await _while_wanted(work, copies + [fetch(r) for r in task.reads if not r.is_broadcast])
        return inputs

    async def _at_hand(self, work: Work) -> dict[str, LeasedPieces]:
        """By holder, the job's pieces that this worker can read with no fetch."""
        me, pieces, lease = self._host.name, self._host.pieces, job_lease(work.job.name)
        others = {name: address for name, address in work.peers.items() if name != me}
        stores = await pieces.neighbours.among(others) | {me: pieces.store}
        return {name: store.of(lease) for name, store in stores.items()}

    async def _keep_copy(self, work: Work, source: Source) -> None:
        """Raises `PiecesMissing`."""
        pieces = self._host.pieces.store.of(lease := job_lease(work.job.name))
        async with self._copying.setdefault(source.id, asyncio.Lock()):
            if work.state != "preparing" or pieces.path(source.id).exists():
                return
            with pieces.draft() as draft:
                copy, wanted = Copy(draft), [Wanted(source.id, source.holders, source.size)]
                fetcher = self._host.pieces.fetcher
                await fetcher.fetch(caller_of(work), lease, wanted, Parts(), copy.take)
                await asyncio.to_thread(draft.commit, source.id, copy.label)

    async def _fetch_runs(self, work: Work, task: Gather | Reduce, inputs: Inputs) -> None:
        """Add them to `inputs`. Those that are on this machine are read where they lie."""
        bounds = (task.low, task.high) if isinstance(task, Reduce) else ()
        rows = RunRows(task.partition, task.partition + task.span, *bounds)
        at_hand, own = await self._at_hand(work), dict[str, Extent]()
        for run in task.held:
            for name in at_hand.keys() & {run.worker, run.spare}:
                own |= extents_of(at_hand[name], [run.id], rows)
        inputs.runs.extend(own.values())
        others = [_wanted(run, task.span) for run in task.held if run.id not in own]
        if others and work.state == "preparing":
            await self._spool(work, others, rows, spool := Spool(at_hand[self._host.name], inputs))
            inputs.runs.append(Extent(str(spool.path)))

    async def _spool(
        self, work: Work, wanted: list[Wanted], select: Selection, spool: Spool
    ) -> dict[str, LocalPiece]:
        me, lease = self._host.name, job_lease(work.job.name)
        wanted = [w._replace(holders=[n for n in w.holders if n != me]) for w in wanted]
        try:
            await self._host.pieces.fetcher.fetch(
                caller_of(work), lease, wanted, select, spool.take
            )
        except BaseException:  # whose traceback would keep the file until the next collection
            spool.path.unlink(missing_ok=True)
            raise
        return await spool.finish()
