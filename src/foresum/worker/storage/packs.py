"""A worker's part in holding packs: fetching them, serving them, and saying what it has.

A pack spreads down the tree of its holders. One that lacks it asks its parent, which first does the
same. So nobody serves more than a few copies, in whatever order the holders begin, and a holder
whose parent is gone asks the next one up.
"""

import asyncio
import logging
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic
from weakref import WeakValueDictionary

from foresum.engine import Engine
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.pieces import SYNOPSES, FetchBackground, FetchShared, Piece, Replicate
from foresum.model.synopses.shards import PREFIX
from foresum.model.synopses.synopsis import Pack
from foresum.pieces.fetching import Caller
from foresum.pieces.sinks import Buffer, File
from foresum.synopses.samples import calls, holders
from foresum.synopses.samples.loan import Decoded, PackLoan, UnreadablePack
from foresum.synopses.samples.packfile import PackFile, filed, unfiled
from foresum.system import Background
from foresum.wire import Handlers, Link
from foresum.worker.host import WorkerHost

PATIENCE = 5.0
"""With a holder that shows no sign of life."""
LOOK_SECONDS = 5.0
"""Between looks at the disk, for packs that have vanished."""
STOCK_SECONDS, STOCK_SECONDS_EACH = 0.2, 2e-4
"""The least time between two stocks, and for each pack in them."""
RETRY_SECONDS = 30.0
"""After which a pack that did not fit, or could not be had, may be asked for again."""
_fetching: WeakValueDictionary[tuple[str, str, bool], asyncio.Lock] = WeakValueDictionary()
log = logging.getLogger(__name__)


async def ensure_packs(
    host: WorkerHost, packs: Sequence[Pack], peers: Mapping[str, str]
) -> list[str]:
    """Fetch the packs that are not here from their holders. Returns the ids not to be had."""

    async def fetch(pack: Pack) -> None:
        with suppress(Error):
            await keep(host, _call_for(host, pack, peers))

    if lacking := [pack for pack in packs if not host.packs.has(pack.id)]:
        await asyncio.gather(*map(fetch, lacking))
    return [pack.id for pack in lacking if not host.packs.has(pack.id)]


async def download(host: WorkerHost, pack: Pack, peers: Mapping[str, str]) -> bytes:
    """The pack's bytes, which this worker does not keep. Raises `NotFound`."""
    try:
        return await _download(host, _call_for(host, pack, peers))
    except Unavailable as error:
        raise NotFound(f"no holder gave pack {pack.id}") from error


async def keep(host: WorkerHost, call: Replicate) -> Piece:
    """Carry out that call, for a pack or a segment."""
    store = host.packs
    async with _fetching.setdefault((host.name, call.id, call.to_disk), asyncio.Lock()):
        if not call.to_disk and not store.has(call.id):
            await asyncio.to_thread(store.keep, call.id, await _download(host, call))
        elif call.to_disk and not store.path(call.id).exists():
            with store.receiving(call.id) as draft:
                await _download_to(draft, host, call)
    return store.piece(call.id).piece


def _call_for(host: WorkerHost, pack: Pack, peers: Mapping[str, str]) -> Replicate:
    sources = {name: peers[name] for name in holders.sources(pack, host.name) if name in peers}
    relays = sources.keys() & holders.ancestors(pack, host.name)[:-1]
    return Replicate(SYNOPSES, pack.id, sources, len(relays), to_disk=False)


async def _download(host: WorkerHost, call: Replicate) -> bytes:
    def check() -> bytes:
        PackFile(data := unfiled(call.id, buffer.finish()))
        return data

    if host.packs.has(call.id):
        with suppress(NotFound):
            return bytes(await asyncio.to_thread(host.packs.fetch_bytes, call.id))
    kind, buffer = FetchBackground if call.to_disk else FetchShared, Buffer()
    caller = Caller(call.holders, kind, tries=1, patience=PATIENCE)
    return await host.pieces.fetch_whole(
        caller, call, buffer.take, partial(asyncio.to_thread, check)
    )


async def _download_to(draft: Path, host: WorkerHost, call: Replicate) -> None:
    """A segment may be too large for memory. Its pages are checked whenever they are read."""
    if call.id.startswith(PREFIX):
        caller, file = Caller(call.holders, FetchBackground), File(draft)
        await host.pieces.fetch_whole(caller, call, file.take, partial(asyncio.sleep, 0))
    else:
        await File(draft).append(filed(call.id, await _download(host, call)))


def _warm(_: Engine, loan: PackLoan, pack: Pack, room: int) -> Decoded:
    loan.warm(pack, room)
    return loan.fresh


class Holder:
    def __init__(self, host: WorkerHost) -> None:
        self._host, self._store, self._background = host, host.packs, Background()
        self._wanted: dict[str, tuple[Pack, dict[str, str]]] = {}
        self._holding: asyncio.Task[None] | None = None
        self._tried: dict[str, float] = {}
        """Until when."""
        self._guarded: dict[str, set[str]] = {}
        """By build, the packs that it may be about to commit."""
        self._released: dict[str, int] = {}
        """The first version of the stock in which each pack was no longer guarded."""
        self._stock = calls.Stock(0, set(), set(), set(), set(), set())
        self._looked_at, self._changes = 0.0, -1
        host.pieces.server.openers["synopses"] = lambda _, id: host.packs.piece(id)
        host.pieces.keepers["synopses"] = partial(keep, host)
        self.handlers: Handlers = {
            calls.TakeStock: self._take_stock,
            calls.Remove: self._remove,
        }

    def guard(self, build: str, ids: Iterable[str]) -> None:
        """No sweep removes these until the build is released."""
        self._guarded.setdefault(build, set()).update(ids)
        self._changes = -1

    def release(self, build: str) -> None:
        ids = self._guarded.pop(build, set())
        self._released |= dict.fromkeys(ids, self._stock.version + 1)
        self._changes = -1

    async def hold(self, call: calls.Hold) -> None:
        """The fewer rows a pack has for a chunk, the more jobs read it. So those go first."""
        wanted = [*self._wanted.values(), *((pack, call.peers) for pack in call.packs)]
        wanted.sort(key=lambda each: each[0].rows / len(each[0].chunks))
        self._wanted = {pack.id: (pack, peers) for pack, peers in wanted}
        self._changes = -1
        if self._holding is None or self._holding.done():
            self._holding = self._background.start(self._hold_all())
        if call.build:
            await asyncio.shield(self._holding)

    async def _hold_all(self) -> None:
        while self._wanted:
            pack, peers = self._wanted[next(iter(self._wanted))]
            if not self._store.is_warm(pack.id):
                try:
                    await self._hold_one(pack, peers)
                except Exception as error:  # an executor may raise anything, and a pack can wait
                    log.warning("cannot decode pack %s: %s", pack.id, error)
            if not self._store.is_warm(pack.id):
                self._tried[pack.id] = monotonic() + RETRY_SECONDS
            self._wanted.pop(pack.id, None)
            self._changes = -1

    async def _hold_one(self, pack: Pack, peers: dict[str, str]) -> None:
        store = self._store
        if store.can_keep(pack) and not await ensure_packs(self._host, [pack], peers):
            try:
                loan = store.lend_whole(pack)
                store.take_back(await self._host.background(_warm, loan, pack, store.room))
            except UnreadablePack:
                store.remove(pack.id)
            store.note_warm(pack.id)

    async def _take_stock(self, link: Link, call: calls.TakeStock) -> calls.Stock:
        if call.unless is None:
            self._looked_at = 0.0
            return self._look()
        while not link.closed.done():
            await asyncio.sleep(STOCK_SECONDS + STOCK_SECONDS_EACH * len(self._stock.on_disk))
            if self._look().version != call.unless:
                break
        return self._stock

    def _look(self) -> calls.Stock:
        store, now, old = self._store, monotonic(), self._stock
        if self._changes != store.changes or now > self._looked_at + LOOK_SECONDS:
            self._changes, self._looked_at = store.changes, now
            on_disk, met = store.on_disk(), store.met()
            self._tried = {id: until for id, until in self._tried.items() if now < until}
            self._released = {id: at for id, at in self._released.items() if store.has(id)}
            in_memory, tried = set(filter(store.has, met)) - on_disk, {*self._tried, *self._wanted}
            held = on_disk, in_memory, met, self._fresh(), tried
            is_due = any(version > old.version for version in self._released.values())
            if is_due or calls.Stock(old.version, *held) != old:
                self._stock = calls.Stock(old.version + 1, *held)
        return self._stock

    def _remove(self, _: Link, call: calls.Remove) -> None:
        """A pack that a build has had since that stock may have been committed since."""
        for pack_id in call.ids - self._fresh():
            if self._released.get(pack_id, 0) <= call.version:
                self._wanted.pop(pack_id, None)
                self._store.remove(pack_id)

    def _fresh(self) -> set[str]:
        return set().union(*self._guarded.values())
