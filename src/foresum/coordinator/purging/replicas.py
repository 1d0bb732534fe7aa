"""The replicas that outlast a purge's cleaning of their worker.

A replica may be the last copy of a file, so a worker keeps one that the purge cannot account for,
as after a restore. The purge records its id, and is not clean until it has gone or is a table's.
"""

import asyncio
from collections.abc import Collection

import numpy as np

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.history import Histories
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.replicas.strays import take_stock
from foresum.model.catalog.purge import Purge
from foresum.model.table import Table
from foresum.tables import ON_WORKERS
from foresum.tables.erased import DIGEST, recorded
from foresum.tables.replicas import Replica, family_of, pieces_of


async def suspects(
    entries: Entries, workers: Workers, table: str, names: Collection[str]
) -> dict[str, list[Replica]]:
    """By each of these workers that answers, the replicas that may hold the table's old rows.

    No table has their files, and they were that table's or have bytes that it has erased.
    """
    stocks = await take_stock(workers, names)
    in_use = await _in_use(entries, {r.family for stock in stocks.values() for r in stock})
    unused = {r.id: r for stock in stocks.values() for r in stock if r.id not in in_use}
    found = {id for id, replica in unused.items() if replica.family == family_of(table)}
    if digests := {id: recorded(r.label) for id, r in unused.items() if r.label}:
        screen = await Histories(entries).screen(table, "", None)
        asked = np.array([digest for own in digests.values() for digest in own], DIGEST)
        is_erased = np.isin(asked, screen.erased) & ~np.isin(asked, screen.departed)
        erased = set(asked[is_erased].tolist())
        found |= {id for id, own in digests.items() if not erased.isdisjoint(own)}
    return {name: [r for r in stock if r.id in found] for name, stock in stocks.items()}


async def remaining(entries: Entries, workers: Workers, purge: Purge) -> set[str]:
    """The paths of the files of which it has left replicas. An id stands in for an unknown path."""
    if not purge.kept:
        return set()
    stocks, found = await suspects(entries, workers, purge.table, purge.kept), set[str]()
    for name, ids in purge.kept.items():
        if name not in stocks:
            found.add(f"(replicas on {name})")
        left = (r for r in stocks.get(name, ()) if ids is None or r.id.partition(".")[0] in ids)
        found |= {r.label.path if r.label else f"{r.id} on {name}" for r in left}
    return found


async def _in_use(entries: Entries, families: set[str]) -> set[str]:
    ids = set[str]()
    for entry in await entries.all() if families else ():
        if entry.source.startswith(ON_WORKERS) and family_of(entry.name) in families:
            ids.update(await asyncio.to_thread(pieces_of, await entries.load(entry.table, Table)))
    return ids
