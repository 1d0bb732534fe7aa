"""Knows an old copy of a file that has been rewritten, so that it never passes for a new rewrite.

A copy that is struck off out of sight, or refused, leaves two *marks* in `Places.struck`. One is of
its stamp. The other is of its inode, and outlasts a change of its owner or its rights.
"""

import asyncio
from collections.abc import Collection, Mapping
from hashlib import blake2b
from itertools import chain
from math import inf

from msgspec.structs import replace

from foresum.coordinator.catalog.sources.asking import CALL_SECONDS, ask_each
from foresum.coordinator.catalog.sources.looking import Looks
from foresum.coordinator.catalog.sources.losses import Lost
from foresum.coordinator.workers import Workers
from foresum.model.catalog.entry import Places
from foresum.model.codec import encode
from foresum.model.table import POOL, Chunk, Table
from foresum.tables import Listed, replicas
from foresum.tables.replicas import ListReplicas, Replica, WhenWritten
from foresum.tables.sources.listing import as_listed

Copies = dict[tuple[str, str], Listed]
"""By holder and path."""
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
    marks = (mark for (holder, _), file in copies.items() for mark in _marks(holder, file))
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
            for mark in _marks(*copy):
                struck.pop(mark, None)
    return replace(places, struck=struck, loners=sorted(loners), digests=digests)


def _marks(holder: str, file: Listed) -> list[int]:
    """They are digests, as a path may hold a value that is purged."""
    facts = (file.path, file.stamp), (file.path, holder, file.inode, file.size)
    return [int.from_bytes(blake2b(encode(each), digest_size=8).digest()) for each in facts]
