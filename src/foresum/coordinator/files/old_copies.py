"""Knows an old copy of a file that has been rewritten, so that it never passes for a new rewrite.

A copy that is struck off out of sight, or refused, leaves two *marks* in `Places.struck`. One is of
its stamp. The other is of its inode, and outlasts a change of its owner or its rights.
One that is refused leaves a third, by which a later `touch` is known to be meant.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping
from hashlib import blake2b
from itertools import chain
from math import inf

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.files.listings import Looks, copy_of
from foresum.coordinator.files.losses import Lost, tenancy_of
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Places
from foresum.model.codec import encode
from foresum.model.table import POOL, Chunk, Table
from foresum.tables import Listed, replicas
from foresum.tables.erased import NONE, Digests, Identify, matching
from foresum.tables.replicas import ListReplicas, Replica, WhenWritten
from foresum.tables.sources.listing import as_listed
from foresum.tables.sources.mounts import CheckFolders, Folders, folder_of
from foresum.tables.stores.storage import GROWN

Copies = dict[tuple[str, str], Listed]
"""By holder and path."""
Departed = Callable[[], Awaitable[Digests]]
"""Gives those of the files that have left the table."""
UNKNOWN_LISTING = -1
"""No listing has this digest, so its holder's next one is sent whole."""


async def outdated(workers: Workers, table: Table, places: Places, looks: Looks) -> Copies:
    """The copies that are older than the table's files at their paths.

    Two machines' clocks are compared only if the copy is known, or its worker is new to the table.
    """
    found, doubted, touched = Copies(), dict[tuple[str, str], float](), dict[str, list[str]]()
    proving = set(places.proving)
    refused = {(h, path) for h, own in places.pending.items() for path in set(own) - proving}
    for key, file in (rivals := await asyncio.to_thread(_rivals, table, looks)).items():
        holder, id = key[0], table.by_path[file.path].id
        is_struck, is_kin = (places.struck.get(mark, id) != id for mark in _marks(holder, file))
        chunk = table.by_path[file.path]
        if is_struck:
            found[key] = file
        elif is_kin:
            touched.setdefault(holder, []).append(file.path)
        elif (key in refused and chunk.stamps) or (holder not in places.digests and chunk.replicas):
            doubted[key] = file.stamp
    asks = [(WhenWritten(paths), [holder], CALL_SECONDS) for holder, paths in touched.items()]
    for holder, times in zip(touched, await ask_each(workers, asks, list[int]), strict=True):
        doubted |= {(holder, p): at for p, at in zip(touched[holder], times, strict=True)}
    written = await _written(workers, table, [table.by_path[path] for _, path in doubted])
    return found | {key: rivals[key] for key, at in doubted.items() if at < written[key[1]]}


async def restored(
    workers: Workers,
    table: Table,
    places: Places,
    looks: Looks,
    restarted: Collection[str],
    departed: Departed | None,
) -> Copies:
    """The copies from a backup that would undo a correction of which only replicas are left.

    Each stands where no original is left, has other bytes, and was written before the table's file.
    But a backup may keep no times. So on a new disk, the bytes of a `departed` file are old too.
    """

    def may_be_restored(holder: str, file: Listed, at: int) -> bool:
        id, record = table.by_path[file.path].id, places.given_up.get(holder)
        if _refusal(holder, file) in places.struck:  # a touch sets both of a file's times
            return at != file.stamp and _marks(holder, file)[0] not in places.struck
        has_lost = (record and id in record.originals) or places.doubted.get(id) == holder
        return bool(has_lost or copy_of(table, holder, file.path) or holder not in places.digests)

    def find(holder: str) -> tuple[list[Listed], list[Listed]]:
        new, changed = list[Listed](), list[Listed]()
        for file in looks.seen[holder].files:
            if (chunk := table.by_path.get(file.path)) and chunk.replicas:
                copies = as_listed(chunk)
                own = copies.pop(holder, None)
                if not (workers.live.keys() & copies.keys() or (own and own.is_like(file))):
                    (changed if own else new).append(file)
        return new, changed if holder in restarted else []

    async def on(holder: str) -> Copies:
        files, changed = await asyncio.to_thread(find, holder)
        if folders := sorted({folder_of(file.path) for file in changed}):
            noted, tenancy = places.folders.get(holder, {}), tenancy_of(workers, holder)
            ask = CheckFolders({}, folders, noted, tenancy), [holder], CALL_SECONDS
            (reply,) = await ask_each(workers, [ask], Folders)
            files += [file for file in changed if folder_of(file.path) in reply.lost]
        if not files:
            return {}
        asks = [(WhenWritten([file.path for file in files]), [holder], CALL_SECONDS)]
        (times,) = await ask_each(workers, asks, list[int])
        written = await _written(workers, table, [table.by_path[file.path] for file in files])
        old = {
            f.path: f for f, at in zip(files, times, strict=True) if 0 < at < written[f.path] < inf
        }
        young = {
            f.path: f
            for f, at in zip(files, times, strict=True)
            if f.path not in old and may_be_restored(holder, f, at)
        }
        ended = await departed() if young and departed else NONE
        due = [f for f in old.values() if table.by_path[f.path].size == f.size]
        due += young.values() if len(ended) else ()
        reads = [(Identify([f.path]), [holder], replicas.copying_seconds(f)) for f in due]
        read = list(chain(*await ask_each(workers, reads, list[Chunk])))
        known = set((own := matching(read))[np.isin(own, ended)].tolist())
        for now in read:
            if now.path in young and not known.isdisjoint(matching([now]).tolist()):
                old[now.path] = young[now.path]
            was = table.by_path[now.path]
            is_alike = was.fingerprint.endswith(GROWN) or now.fingerprint == was.fingerprint
            if is_alike and now.size == was.size and was.content in ("", now.content):
                old.pop(now.path, None)
        return {(holder, path): file for path, file in old.items()}

    holders = [name for name, seen in looks.seen.items() if seen.files and table.is_local]
    return {k: f for found in await asyncio.gather(*map(on, holders)) for k, f in found.items()}


def in_place(table: Table, copies: Copies) -> Lost:
    """The table's originals in whose places these stand."""
    found = Lost()
    for holder, path in (key for key in copies if copy_of(table, *key)):
        found.setdefault(holder, {})[path] = "."
    return found


def _rivals(table: Table, looks: Looks) -> Copies:
    return {
        (holder, file.path): file
        for holder, seen in (looks.seen.items() if table.is_local else ())
        for file in seen.files
        if (chunk := table.by_path.get(file.path))
        if holder not in chunk.holders[: len(chunk.stamps)]
    }


async def _written(workers: Workers, table: Table, chunks: list[Chunk]) -> dict[str, float]:
    """By path. A file that has only replicas has its stamp on their labels."""
    keepers = {name for chunk in chunks if not chunk.stamps for name in chunk.replicas}
    order, told = ListReplicas(replicas.family_of(table.name)), dict[str, float]()
    asks = [(order, [name], CALL_SECONDS) for name in keepers & workers.live.keys()]
    for replica in chain(*await ask_each(workers, asks, list[Replica])):
        told[replica.id] = min(replica.written, told.get(replica.id, inf))
    return {c.path: min(c.stamps, default=told.get(c.piece, inf)) for c in chunks}


def with_regained(table: Table, places: Places, looks: Looks) -> Table:
    """With the originals that were struck off and are back, as when a disk is mounted late."""
    changed: dict[int, Chunk] = {}
    for (holder, path), file in _rivals(table, looks).items():
        if places.struck.get(_marks(holder, file)[0]) == (id := table.by_path[path].id):
            chunk = replicas.with_piece(table.name, changed.get(id, table.by_id[id]))
            chunk = replicas.with_holders(chunk, [holder])
            changed[id] = replace(
                chunk,
                holders=(holder, *chunk.holders),
                stamps=(file.stamp, *chunk.stamps),
                inodes=(file.inode, *(chunk.inodes or [0] * len(chunk.stamps))),
            )
    return replicas.with_chunks(table, changed)


def with_refused(places: Places, copies: Mapping[tuple[str, str], Listed]) -> Places:
    marks = (m for (h, _), file in copies.items() for m in (*_marks(h, file), _refusal(h, file)))
    return replace(places, struck=dict.fromkeys(marks, -1) | places.struck)


def with_struck(
    places: Places, before: Table, after: Table, seen: Collection[str], lost: Lost
) -> Places:
    """Notes the originals that the table has ceased to name, and forgets those that it names again.

    Those that were not seen to go are on the workers that were not `seen`, or are `lost`.
    """
    struck, loners = dict(places.struck), set(places.loners)
    digests = dict(places.digests)
    for old in before.chunks if before.is_local else ():
        if (new := after.by_path.get(old.path)) != old:
            for holder, _, _ in set(old.copies).difference(new.copies if new else ()):
                if holder == POOL:
                    continue
                if holder not in seen or old.path in lost.get(holder, ()):
                    struck |= dict.fromkeys(_marks(holder, as_listed(old)[holder]), old.id)
                if holder not in seen and holder in digests:
                    digests[holder] = UNKNOWN_LISTING
                if replicas.wanted(old) == 1 and len(old.stamps) == 1:
                    loners.add(holder)
    for new in after.chunks if struck else ():
        for copy in as_listed(new).items() if new != before.by_path.get(new.path) else ():
            for mark in *_marks(*copy), _refusal(*copy):
                struck.pop(mark, None)
    return replace(places, struck=struck, loners=sorted(loners), digests=digests)


def _marks(holder: str, file: Listed) -> list[int]:
    """They are digests, as a path may hold a value that is purged."""
    return [_mark(file.path, file.stamp), _mark(file.path, holder, file.inode, file.size)]


def _refusal(holder: str, file: Listed) -> int:
    return _mark(file.path, holder, file.inode, file.size, "refused")


def _mark(*facts: object) -> int:
    return int.from_bytes(blake2b(encode(facts), digest_size=8).digest())
