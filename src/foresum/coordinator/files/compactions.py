"""Ends the doubt about missing files whose very rows have come to their worker in other files.

Whatever became of them, no row is then lost with them, and to keep them would count each twice.
Files are read only if their numbers of rows add up.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import product

import numpy as np

from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.errors import Error
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import SLOWEST_BYTES_S, HashRows
from foresum.tables.sources.mounts import folder_of

Chunks = list[Chunk]


async def compacted(
    workers: Workers, before: Table, after: Table, doubted: dict[int, str]
) -> set[str]:
    """The paths of those of the `doubted` chunks. Those are as in `Places.doubted`."""
    hashes, found, used = dict[int, int](), set[str](), set[int]()

    async def hash_of(table: Table, chunks: Chunks) -> int:
        due = [chunk for chunk in chunks if chunk.id not in hashes]
        asks = [
            (HashRows(table.layout, c), at, CALL_SECONDS + c.size / SLOWEST_BYTES_S)
            for c in due
            for at in [[name for name in c.replicas or c.holders if name in workers.live]]
            if at
        ]
        replies = await ask_each(workers, asks, int)
        hashes.update(zip((order.chunk.id for order, _, _ in asks), replies, strict=True))
        return sum(hashes[chunk.id] for chunk in chunks) % 2**64

    for holder in set(doubted.values()) if before.layout.columns == after.layout.columns else ():
        ids = {id for id, name in doubted.items() if name == holder}
        for old, new in _candidates(before, after, ids, holder):
            with suppress(Error, KeyError):  # one cannot be read, or has no holder at hand
                is_open = used.isdisjoint(both := {chunk.id for chunk in old + new})
                if is_open and await hash_of(before, old) == await hash_of(after, new):
                    found.update(chunk.path for chunk in old if chunk.id in ids)
                    used |= both
    return found


def _candidates(
    before: Table, after: Table, doubted: set[int], holder: str
) -> Iterator[tuple[Chunks, Chunks]]:
    """Old and new files with as many rows: all the worker's, or those of one folder.

    Files that are known to be deleted may have gone into the new ones too. A loader may have added
    files beside them.
    """
    ended = (before.by_id[id] for id in before.everything - after.everything)
    gone = [before.by_id[id] for id in doubted] + [c for c in ended if holder in c.holders]
    came = [after.by_id[id] for id in after.everything - before.everything]
    came = [chunk for chunk in came if holder in chunk.holders]
    rows = _rows(before, gone) | _rows(after, came)
    groups = defaultdict[str, tuple[Chunks, Chunks]](lambda: ([], []))
    for side, chunks in enumerate((gone, came)):
        for chunk in chunks:
            for key in "", folder_of(chunk.path):
                groups[key][side].append(chunk)
    for old, new in groups.values():
        if own := [chunk for chunk in old if chunk.id in doubted]:
            for some, others in product((old, own), (new, *([chunk] for chunk in new))):
                if sum(rows[c.id] for c in some) == sum(rows[c.id] for c in others) > 0:
                    yield some, others


def _rows(table: Table, chunks: Chunks) -> dict[int, int]:
    ids = [chunk.id for chunk in chunks]
    rows = table.summaries["rows"].to_numpy()[np.searchsorted(table.ids, ids)]
    return dict(zip(ids, rows.tolist(), strict=True))
