"""Blobs across the coordinators: written to all, acknowledged by a majority, read from any.

Hashing and disk run on threads. Large blobs have their own threads and their own link to each
peer, so that a manifest never queues behind the pages of an answer. A copy that a slow or
absent coordinator misses is made later, by its own `catch_up` or `restore`.

Every acknowledged blob is on a majority of disks, counting those that have yet to catch up. So a
coordinator that returns need only copy the blobs that no majority holds without it. It can serve
while `restore` brings the rest of the history. A copy may have rotted since it was last read, so
it counts towards that majority only once its holder has checked it.
"""

import asyncio
import logging
import ssl
from collections import Counter, OrderedDict
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping, Sequence, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import chain
from typing import Any, TypeVar

from cachetools import TTLCache
from msgspec import Struct

from foresum.blobs.drafts import Drafts
from foresum.blobs.local import SMALL, LocalBlobStore, blob_id, owner_of
from foresum.blobs.pages import PageWriter
from foresum.blobs.versions import Versions
from foresum.model.catalog.versions import is_root
from foresum.model.errors import NoBlob, NotFound, QueryError, Unavailable
from foresum.system import Background
from foresum.wire import Channel, Handlers, bulk

T = TypeVar("T")

RECENT_BLOBS = 256
"""How many small blobs stay in memory. A manifest is read just after it is written."""
SLOWEST_BYTES_S = 1e6
STRAGGLING_BYTES = 256 << 20
"""The most that is held in memory for copies that nobody waits for any more."""
WRITTEN = 1024, 600.0
"""So many large blobs are remembered as written, for so many seconds."""
HEDGE_SECONDS = 0.25
FETCH_SECONDS = 60.0
BATCH_BLOBS, BATCH_BYTES = 64, 2 << 20
COPIERS = 2
"""One fetches while the other writes. More only fight over the interpreter's lock."""
FEW_BLOBS = 256
"""A coordinator that lacks no more than this copies them all before it serves."""
log = logging.getLogger(__name__)


class StoreCopy(Struct, frozen=True):
    """The reply comes once the blob is on the receiver's disk."""

    id: str
    data: memoryview
    is_page: bool = False


class SpareCopy(Struct, frozen=True):
    """As `StoreCopy`, if the receiver has the blob already. Otherwise the reply is `NotFound`."""

    id: str


class FetchCopies(Struct, frozen=True):
    """The reply is some of the receiver's own copies, by id: at least one, or `NotFound`."""

    ids: list[str]


class ListCopies(Struct, frozen=True):
    """The reply is the ids on the receiver's disk."""


class CheckCopies(Struct, frozen=True):
    """The reply is those of the ids whose copies the receiver has just read, and found sound."""

    ids: list[str]


def _size(copies: Mapping[str, bytes | memoryview]) -> int:
    return sum(map(len, copies.values()))


class Peer:
    def __init__(self, address: str, tls: ssl.SSLContext | None) -> None:
        self.quick, self.bulk = Channel(address, tls), Channel(address, tls, width=4)


class Blobs:
    def __init__(
        self, local: LocalBlobStore, peers: Sequence[str], tls: ssl.SSLContext | None
    ) -> None:
        self.local, self._pages = local, PageWriter(local)
        self._peers = [Peer(address, tls) for address in peers]
        self._majority = (len(peers) + 1) // 2 + 1
        self.handlers: Handlers = {
            StoreCopy: lambda _, copy: self._accept(copy),
            SpareCopy: lambda _, copy: self._on_thread(0, local.spare, copy.id),
            FetchCopies: bulk(lambda _, wanted: self._read(wanted.ids)),
            ListCopies: lambda _, __: self.ids(),
            CheckCopies: lambda _, asked: self._on_thread(0, local.sound, asked.ids),
        }
        self._recent: OrderedDict[str, bytes] = OrderedDict()
        self._threads = ThreadPoolExecutor(16, "blobs"), ThreadPoolExecutor(4, "large-blobs")
        self.drafts = Drafts()
        self._written: TTLCache[str, None] = TTLCache(*WRITTEN)
        self.in_use = Counter[str]()
        """Those that a submit here has yet to record its job with. This disk keeps them."""
        self.versions = Versions(self.get_or_draft)
        self._straggling = 0
        self._background = Background(is_vital=False)

    async def put(self, data: bytes | memoryview, owner: str, is_page: bool = False) -> str:
        """The blob's id, once a majority has it on disk. Raises `Unavailable` short of that.

        A page raises `QueryError` if its job's answer has filled so many disks that no majority is
        left.
        """
        id = await self._hashing(len(data), lambda: blob_id(data, owner))
        copy, seconds = StoreCopy(id, memoryview(data), is_page), 5 + len(data) / SLOWEST_BYTES_S
        channels = [peer.quick if len(data) <= SMALL else peer.bulk for peer in self._peers]
        writes = [self._spawn(self._keep(id, data, is_page))]
        writes += [self._spawn(channel.call(copy, type(None), seconds)) for channel in channels]
        pending, stored, failures = set(writes), 0, list[BaseException]()
        filled, spare = list[QueryError](), len(writes) - self._majority
        while stored < self._majority and pending and (len(failures) <= spare or filled):
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            failures += [error for write in done if (error := write.exception())]
            filled = [error for error in failures if isinstance(error, QueryError)]
            stored = len(writes) - len(pending) - len(failures)
        if pending:
            self._spawn(self._finish(pending, len(data)))
        if len(filled) > spare:
            raise filled[0]
        if stored < self._majority:
            why = "; ".join(map(str, failures))
            raise Unavailable(f"cannot store on a majority of coordinators: {why}")
        return id

    async def get(self, id: str) -> bytes:
        """Raises `NotFound` only if every coordinator says that it has no copy."""
        if id in self._recent:
            return self._recent[id]
        try:
            return (await self._read([id]))[id]
        except NotFound:
            return (await self._fetch([id]))[id]
        except Unavailable:
            with suppress(NotFound):
                return (await self._fetch([id]))[id]
            raise

    async def get_or_draft(self, id: str) -> bytes | memoryview:
        return self.drafts.get(id) or await self.get(id)

    async def write_out(self, id: str) -> None:
        """Store a draft, or store a blob again, so that the sweeps under way spare it.

        A large one that has just been stored is not sent a second time.
        """
        if id in self._written:
            asks = [self._spawn(self._on_thread(0, self.local.spare, id))]
            asks += [self._spawn(p.quick.call(SpareCopy(id), type(None), 5)) for p in self._peers]
            spared = 0
            for ask in asyncio.as_completed(asks):
                with suppress(NotFound, Unavailable):
                    await ask
                    if (spared := spared + 1) >= self._majority:
                        return
        await self.put(data := await self.get_or_draft(id), owner_of(id))
        if len(data) > SMALL:
            self._written[id] = None

    @contextmanager
    def using(self, ids: Iterable[str]) -> Iterator[None]:
        self.in_use += (used := Counter(ids))
        try:
            yield
        finally:
            self.in_use -= used

    async def with_parts(self, ids: Set[str]) -> set[str]:
        roots = [await self.versions.root(id) for id in ids if is_root(id)]
        return set(ids).union(*(root.parts for root in roots))

    async def ids(self) -> set[str]:
        """The blobs on this coordinator's disk."""
        return await self._on_thread(0, self.local.ids)

    async def restore(self, ids: Iterable[str]) -> dict[str, str]:
        """Copy blobs from the others to this disk. Returns why any could not be had now.

        One that every coordinator lacks is passed over: only the ledger can say if that is a loss.
        """
        wanted, failed = list(ids), dict[str, str]()
        size = min(BATCH_BLOBS, len(wanted) // COPIERS + 1)
        batches = (wanted[start : start + size] for start in range(0, len(wanted), size))

        async def copy() -> None:
            for batch in batches:
                try:
                    while batch:
                        copies = None
                        copies = await self._fetch(batch)
                        await self._on_thread(_size(copies), self._write, copies)
                        batch[:] = [id for id in batch if id not in copies]
                except NotFound:
                    continue
                except Unavailable as error:
                    failed.update(dict.fromkeys(batch, str(error)))
                    if copies is not None:  # this disk takes no more, so fetch no more
                        failed.update(dict.fromkeys(chain.from_iterable(batches), str(error)))

        await asyncio.gather(*(copy() for _ in range(COPIERS)))
        return failed

    async def catch_up(self, lost: int = 0) -> None:
        """Copy what needs this disk for its majority, or raise `Unavailable`.

        Some of any majority of the others hold each acknowledged blob, whatever this disk has
        forgotten. `lost` of them are written off. A listed blob that no commit names may be swept
        before it is fetched.
        """
        peers = list(self._peers)
        asks = [peer.quick.call(ListCopies(), set[str], 3.0) for peer in peers]
        replies = zip(peers, await asyncio.gather(*asks, return_exceptions=True), strict=True)
        lists = {peer: ids for peer, ids in replies if isinstance(ids, set)}
        if len(lists) < min(self._majority, len(self._peers) - lost):
            raise Unavailable("too few coordinators listed their blobs")
        held = await self.ids()
        holders = Counter(chain.from_iterable(ids - held for ids in lists.values()))
        needed = [id for id in holders if holders[id] < self._majority]
        if len(holders) > FEW_BLOBS:
            rest = holders.keys() - needed
            log.info("waits for the others to check their copies of %d blobs", len(rest))
            checks = (self._sound_on(peer, list(ids & rest)) for peer, ids in lists.items())
            sound = Counter(chain.from_iterable(await asyncio.gather(*checks)))
            needed += [id for id in rest if sound[id] < self._majority]
            log.info("lacks %d blobs, and copies %d before it serves", len(holders), len(needed))
        self.local.vital = set(needed)
        try:
            if failed := await self.restore(needed):
                raise Unavailable(f"cannot copy every blob: {min(failed.values())}")
        finally:
            self.local.vital = set()
        if len(holders) <= FEW_BLOBS:  # what a disk with little room refuses has a majority
            await self.restore(holders.keys() - needed)

    async def remove(self, ids: set[str]) -> None:
        """Remove this coordinator's copies of blobs that `local.condemn` listed."""
        for id in ids & self._recent.keys():
            del self._recent[id]
        await asyncio.to_thread(self.local.remove, ids)

    def close(self) -> None:
        self._background.cancel()
        for peer in self._peers:
            peer.quick.close()
            peer.bulk.close()

    async def _sound_on(self, peer: Peer, ids: list[str]) -> list[str]:
        """Those that it vouches for, until it stops answering."""
        sound: list[str] = []
        with suppress(Unavailable):
            for start in range(0, len(ids), BATCH_BLOBS):
                batch = CheckCopies(ids[start : start + BATCH_BLOBS])
                sound += await peer.bulk.call(batch, list[str], FETCH_SECONDS)
        return sound

    async def _read(self, ids: list[str]) -> dict[str, bytes]:
        return await self._on_thread(0, self.local.read_some, ids, BATCH_BYTES)

    def _write(self, copies: Mapping[str, bytes]) -> None:
        for id, data in copies.items():
            self.local.write(id, data)

    async def _keep(self, id: str, data: bytes | memoryview, is_page: bool) -> None:
        if len(data) <= SMALL:
            self._recent[id] = bytes(data)
            if len(self._recent) > RECENT_BLOBS:
                self._recent.popitem(last=False)
        await self._on_thread(len(data), (self._pages if is_page else self.local).write, id, data)

    async def _accept(self, copy: StoreCopy) -> None:
        await self._check({copy.id: copy.data})
        await self._keep(copy.id, copy.data, copy.is_page)

    async def _check(self, copies: Mapping[str, bytes | memoryview]) -> None:
        def check() -> None:
            for id, data in copies.items():
                if blob_id(data, owner_of(id)) != id:
                    raise Unavailable(f"blob {id} was damaged on its way")

        await self._hashing(_size(copies), check)

    async def _finish(self, writes: set[asyncio.Task[None]], size: int) -> None:
        if self._straggling + size > STRAGGLING_BYTES:
            for write in writes:
                write.cancel()
        self._straggling += size
        await asyncio.wait(writes)
        self._straggling -= size

    async def _fetch(self, ids: list[str]) -> dict[str, bytes]:
        """Ask the peers in turn, but do not wait long for one before asking the next too."""
        unasked = list(self._peers)
        asking: set[asyncio.Task[dict[str, bytes]]] = set()
        failure: BaseException = NoBlob.of(ids[0])
        try:
            while unasked or asking:
                if unasked:
                    asking.add(self._spawn(self._fetch_from(unasked.pop(0), ids)))
                done, asking = await asyncio.wait(
                    asking, timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    if (error := task.exception()) is None:
                        return task.result()
                    if not isinstance(error, NotFound):
                        failure = error
            raise failure
        finally:
            for task in asking:
                task.cancel()

    async def _fetch_from(self, peer: Peer, ids: list[str]) -> dict[str, bytes]:
        copies = await peer.bulk.call(FetchCopies(ids), dict[str, bytes], FETCH_SECONDS)
        await self._check(copies)
        self._peers.sort(key=lambda other: other is not peer)  # ask it first next time
        return copies

    async def _hashing(self, size: int, work: Callable[[], T]) -> T:
        return work() if size <= SMALL else await self._on_thread(size, work)

    async def _on_thread(self, size: int, work: Callable[..., T], *arguments: object) -> T:
        loop = asyncio.get_running_loop()
        try:
            return await loop.run_in_executor(self._threads[size > SMALL], work, *arguments)
        except OSError as error:
            raise Unavailable(f"a coordinator's disk failed: {error}") from error

    def _spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """A task that may outlive its caller, and whose failure nobody need look at."""
        task = self._background.start(work)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task
