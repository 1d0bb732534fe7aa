"""Keeps an announced table's holders true. What is on a disk never changes which files count.

An original that is missing or has changed is only a lost copy, so it is struck off and the file is
repaired. A file's last copy stays named, as lost. A copy that turns up at a counted path is used
once it has been read and has the file's bytes.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Collection, Mapping, Set
from typing import Any, NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.files import set_aside
from foresum.coordinator.files.listings import Listings, copy_of
from foresum.coordinator.files.source_state import still_drained
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import SourceState
from foresum.model.errors import Error, TableError, Unavailable
from foresum.model.table import Chunk, Table
from foresum.tables import Listed, replicas
from foresum.tables.replicas import BeginsWith, copying_seconds
from foresum.tables.sources.finding import FindFiles

FIND_SECONDS, STRAGGLER_SECONDS = 10.0, 0.5
Copy = tuple[str, Listed]
_verdicts: TTLCache[tuple[Copy, str], bool] = TTLCache(1 << 17, 86_400.0)
"""By a copy and a hash, whether it has those bytes."""
log = logging.getLogger(__name__)


class Found(NamedTuple):
    files: Listings
    failed: dict[str, str]
    """Why some workers' disks cannot be read. Workers that did not answer are in neither."""


async def find(
    workers: Workers, orders: Mapping[str, FindFiles], enough: Collection[str] = ()
) -> Found:
    """Once each path of `enough` has been found, the other workers are hardly waited for."""
    found, sought, is_found = Found({}, {}), set(enough), asyncio.Event()

    async def ask(name: str) -> None:
        try:
            if worker := workers.live.get(name):
                files = await worker.link.call(orders[name], list[Listed], FIND_SECONDS)
                found.files[name] = files
                sought.difference_update(file.path for file in files)
        except Unavailable as error:
            log.warning("cannot look for files on %s: %s", name, error)
        except Error as error:
            found.failed[name] = str(error)
        if enough and not sought:
            is_found.set()

    asking: asyncio.Future[Any] = asyncio.gather(*map(ask, orders))
    asking.add_done_callback(lambda done: done.cancelled() or done.exception())
    early: asyncio.Future[Any] = asyncio.ensure_future(is_found.wait())
    try:
        await asyncio.wait([asking, early], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait([asking], timeout=STRAGGLER_SECONDS)
        return found
    finally:
        asking.cancel()
        early.cancel()


async def take(workers: Workers, source: str, table: Table, names: Collection[str]) -> Found:
    """All that these workers have of the source."""
    originals = await asyncio.to_thread(lambda: table.originals)
    orders = {n: FindFiles(source, sorted(originals.get(n, ())), with_others=True) for n in names}
    return await find(workers, orders)


def unnamed(table: Table, files: Listings) -> list[Copy]:
    """The copies at counted paths that are not, or no longer, the table's originals."""
    return [
        (holder, file)
        for holder, own in files.items()
        for file in own
        if file.path in table.by_path
        and not ((held := copy_of(table, holder, file.path)) and held.is_like(file))
    ]


def is_same(table: Table, copy: Copy) -> bool | None:
    """Whether it has the bytes of the file that counts at its path. None until it is read."""
    chunk = table.by_path[copy[1].path]
    return copy[1].size == chunk.size and _verdicts.get((copy, chunk.content or chunk.fingerprint))


async def read(workers: Workers, table: Table, copies: list[Copy]) -> None:
    """For `is_same`. A worker reads one at a time. Raises `Unavailable` if one of them fails."""
    due = defaultdict[str, list[Listed]](list)
    for holder, file in (copy for copy in copies if is_same(table, copy) is None):
        due[holder].append(file)

    async def ask(holder: str) -> None:
        for file in due[holder]:
            if (worker := workers.live.get(holder)) is None:
                raise Unavailable(f"{holder} is not connected")
            chunk = table.by_path[file.path]
            verdict = await worker.link.call(BeginsWith(file, chunk), bool, copying_seconds(file))
            _verdicts[(holder, file), chunk.content or chunk.fingerprint] = verdict

    await asyncio.gather(*map(ask, due))


def corrected(
    table: Table, places: SourceState, files: Listings, sought: Set[str] | None = None
) -> tuple[Table, SourceState]:
    """By what these workers have. If only some paths were `sought`, no other is struck."""
    others, changed = unnamed(table, files), dict[int, Chunk]()
    lost = {holder: set(paths) for holder, paths in places.lost.items()}

    def chunk_at(path: str) -> Chunk:
        chunk = table.by_path[path]
        return changed.get(chunk.id) or replicas.with_piece(table.name, chunk)

    differing = set(others)
    for holder, own in files.items():
        intact = {file.path for file in own if (holder, file) not in differing}
        if sought is None:
            named = table.originals.get(holder, set())
        else:
            named = lost.get(holder, set()).union(p for p in sought if copy_of(table, holder, p))
        lost[holder] = named - intact
    for holder, file in (copy for copy in others if is_same(table, copy)):
        chunk = replicas.with_original(chunk_at(file.path), holder, file)
        changed[chunk.id] = chunk
        lost[holder].discard(file.path)
    for path in table.by_path.keys() & set[str]().union(*lost.values()):
        chunk = chunk_at(path)
        gone = {holder for holder, _, _ in chunk.copies if path in lost.get(holder, ())}
        if gone and not gone.issuperset(chunk.holders):
            changed[chunk.id] = replicas.with_holders(chunk, gone)
    after = replicas.with_chunks(table, changed)
    return after, with_lost(places, after, lost)


def with_lost(
    places: SourceState, table: Table, lost: Mapping[str, Collection[str]]
) -> SourceState:
    """With those of these originals that the table still names."""
    named = {h: sorted(p for p in paths if copy_of(table, h, p)) for h, paths in lost.items()}
    pending = {holder: paths for holder, paths in named.items() if paths}
    tops = {holder: dict.fromkeys(paths, ".") for holder, paths in pending.items()}
    return replace(places, pending=pending, lost=tops)


def without_workers(table: Table, names: Collection[str]) -> Table:
    """Without their copies. Each file must have another."""
    held = (chunk for chunk in table.chunks if not set(chunk.holders).isdisjoint(names))
    changed = {c.id: replicas.with_holders(replicas.with_piece(table.name, c), names) for c in held}
    return replicas.with_chunks(table, changed)


def of_watched(name: str, workers: Workers, places: SourceState, why: str | None) -> SourceState:
    """What an announced table keeps of a survey's state. `why` that survey was stale, if it was."""
    if why or places.doubted:
        raise TableError(f"{name} cannot be announced until this is settled: {why}")
    if named := set_aside.told(places)[1]:
        raise TableError(
            f"{name} cannot be announced while files are set aside: {named}. Delete them, put "
            "them right or accept them"
        )
    drained = still_drained(workers, places)
    return SourceState(listed=places.listed, rotten=places.rotten, drained=drained)


def as_watched(table: Table, places: SourceState) -> SourceState:
    """What was deleted until now was only a lost copy, so no worker is a witness of it."""
    return replace(places, unwatched=sorted(table.holders))
