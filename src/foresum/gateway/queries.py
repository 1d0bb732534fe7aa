"""The query service, which every protocol shares: describe, submit, follow, rows and cancel.

A session is one caller's use of it, and costs nothing to make. It decides nothing about access:
each step names the caller, and the coordinator checks every one.
"""

import asyncio
import gzip
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping

import pyarrow as pa
from msgspec.structs import replace

from foresum.gateway.front import Front
from foresum.gateway.pages import Reader
from foresum.model.arrow.export import to_json
from foresum.model.caching import Loader
from foresum.model.catalog.access import Caller, Uncommitted
from foresum.model.catalog.versions import pieces_of
from foresum.model.codec import decode
from foresum.model.job import Progress, Request
from foresum.model.messages import service
from foresum.model.messages.api import KEEPALIVE_SECONDS, ChunkList, JobInfo, Outline
from foresum.model.messages.transactions import CommitSteps
from foresum.model.snapshot import Manifest
from foresum.model.sql.parameters import portable
from foresum.model.table import Table

WRITE_BYTES, STALL_SECONDS = 1 << 20, 120.0
"""A client of any protocol must take that much in that time."""
RECHECK_SECONDS = 0.25


class QuerySession:
    def __init__(self, front: Front, caller: Caller, is_waiting: Callable[[], bool]) -> None:
        """`is_waiting` says whether the client is still there. If not, its writes are dropped."""
        self.front, self.caller, self._is_waiting = front, caller, is_waiting

    async def describe(
        self, request: Request, is_probe: bool = False, is_to_run: bool = False
    ) -> Outline:
        """The columns that a query would give. It is compiled, and nothing is run or recorded."""
        return await self.front.ask(
            service.DescribeQuery(self.caller, _portable(request), is_probe, is_to_run)
        )

    async def submit(self, id: str, request: Request, sent: service.Sent) -> JobInfo:
        """Returns once the job is durable. The same id and request again give the same job."""
        with self.front.ticket(self._is_waiting) as ticket:
            ask = service.Submit(self.caller, id, _portable(request), ticket, sent)
            return await self.front.ask(ask)

    async def run(
        self, id: str, request: Request, sent: service.Sent
    ) -> tuple[JobInfo, service.Stowed | None]:
        """As `submit`, and with the exact answer if the job ends at once."""
        with self.front.ticket(self._is_waiting) as ticket:
            ask = service.Submit(self.caller, id, _portable(request), ticket, sent)
            return await self.front.ask(service.RunJob(ask))

    async def commit(
        self, id: str, sent: int, series: str, since: dict[str, int], read: Mapping[str, str]
    ) -> None:
        """Carry out the steps that the caller's transaction holds."""
        with self.front.ticket(self._is_waiting) as ticket:
            await self.front.ask(
                CommitSteps(self.caller, ticket, id, sent, series, since, dict(read))
            )

    def seeing(self, held: Uncommitted | None) -> "QuerySession":
        return QuerySession(self.front, replace(self.caller, uncommitted=held), self._is_waiting)

    def only_while(self, is_wanted: Callable[[], bool]) -> "QuerySession":
        return QuerySession(self.front, self.caller, lambda: self._is_waiting() and is_wanted())

    async def follow(
        self, id: str, after: int = 0
    ) -> AsyncIterator[tuple[Manifest | None, Progress]]:
        """The snapshots past `after` until the job ends, and a None for each second with none.

        Versions may be skipped, but not the first ready one or the last.
        """
        while True:
            ask = service.NextSnapshot(self.caller, id, after, KEEPALIVE_SECONDS)
            stowed, progress = await self.front.ask(ask)
            if stowed is not None:
                after = (manifest := decode(await stowed.read(self.front.blob), Manifest)).version
                yield manifest, progress
            elif progress.state == "running":
                await self.front.ask(service.RequireQuorum())
                yield None, progress
            else:
                yield None, progress
                return
            if progress.state != "running" and after >= progress.version:
                return

    def rows(
        self, manifest: Manifest, start: int = 0, end: int | None = None
    ) -> AsyncIterator[pa.Table]:
        """Those rows of a snapshot, laid out as its cells, in at least one piece.

        It raises `Overloaded` at once, if at all.
        """
        end = manifest.num_rows if end is None else end
        is_paged = min(end, manifest.num_rows) > len(manifest.answer.cells)
        reader = self.front.pages.open(self.caller.user) if is_paged else None
        return self._rows(manifest, start, end, reader)

    async def _rows(
        self, manifest: Manifest, start: int, end: int, _: Reader | None
    ) -> AsyncIterator[pa.Table]:
        yield (cells := manifest.answer.cells)[start:end]
        first = len(cells)
        for page in manifest.pages_to(end):
            if first + page.rows > start:
                await self.front.ask(service.CheckBlob(self.caller, manifest.job, page.blob))
                span = max(0, start - first), min(end - first, page.rows)
                async for rows in self.front.pages.rows(page.blob, *span):
                    yield rows
            first += page.rows

    def keeping_access(self, id: str) -> Callable[[bool], Awaitable[None]]:
        """For rows that are held here: a check that the caller may still read their job.

        It asks when told that it is due, and else only if it has not asked lately.
        """
        asked = time.monotonic()

        async def require(is_due: bool) -> None:
            nonlocal asked
            if is_due or time.monotonic() - asked > RECHECK_SECONDS:
                await self.front.ask(service.GetJob(self.caller, id))
                asked = time.monotonic()

        return require

    async def cancel(self, id: str) -> JobInfo:
        with self.front.ticket(self._is_waiting) as ticket:
            return await self.front.ask(service.CancelJob(self.caller, id, ticket))

    async def delete(self, id: str) -> None:
        with self.front.ticket(self._is_waiting) as ticket:
            await self.front.ask(service.DeleteJob(self.caller, id, ticket))

    async def snapshot(self, id: str, version: int | None) -> bytes:
        """That encoded manifest, or the newest."""
        stowed = await self.front.ask(service.GetSnapshot(self.caller, id, version))
        return await stowed.read(self.front.blob)

    async def blob(self, id: str, blob: str) -> tuple[int, AsyncIterator[memoryview]]:
        """Its size, and its bytes."""
        await self.front.ask(service.CheckBlob(self.caller, id, blob))
        return await self.front.pages.stored(self.caller.user, blob)

    async def table_version(self, id: str, version: str = "") -> service.Shown:
        return await self.front.ask(service.GetTableVersion(self.caller, id, version))


async def chunk_list(
    front: Front, shown: service.Shown, known: frozenset[str] = frozenset()
) -> ChunkList:
    table = await front.versions.load(shown.version, Table)
    if shown.with_paths is not None and table.name.lower() not in shown.with_paths:
        return ChunkList(list(table.by_id), [f"{table.name}#{id}" for id in table.by_id])
    pieces = pieces_of(table)
    unknown = [chunk for piece in pieces if piece.key not in known for chunk in piece.items]
    chunks = unknown if pieces else table.chunks
    lengths = {piece.key: len(piece.items) for piece in pieces}
    return ChunkList([chunk.id for chunk in chunks], [chunk.path for chunk in chunks], lengths)


async def packed_chunk_list(front: Front, shown: service.Shown, known: Collection[str]) -> bytes:
    """As JSON, in gzip."""
    keys = (piece.key for piece in pieces_of(await front.versions.load(shown.version, Table)))
    return await _packed(front, shown, frozenset(keys).intersection(known))


async def _pack(front: Front, shown: service.Shown, known: frozenset[str]) -> bytes:
    listed = await chunk_list(front, shown, known)
    return await asyncio.to_thread(gzip.compress, to_json(listed), 1)


_packed = Loader(_pack, 32 << 20)


def _portable(request: Request) -> Request:
    return replace(request, params=portable(request.params))  # JSON's integers have no limit
