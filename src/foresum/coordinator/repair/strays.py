"""Removes the replicas of files that no table has any more.

A replica may be the last copy of a file, so it goes only on evidence. The ledger must know the name
of its table, which that of a new cluster does not, and no restore may be under way.
"""

import asyncio
from collections.abc import Collection, Mapping, Set
from urllib.parse import unquote

from foresum.coordinator.catalog.builds.holding import ask_all
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.workers import Workers
from foresum.ledger import Mirror
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.catalog.purge import HISTORIES
from foresum.model.codec import decode
from foresum.model.pieces import ListPieces, Piece, Release
from foresum.model.table import Table
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import LEASE, family_of, piece_of


async def take_stock(workers: Workers, names: Collection[str]) -> dict[str, set[str]]:
    """The ids of the replicas on each of these workers that answers."""
    lists = await ask_all(workers, dict.fromkeys(names, ListPieces(LEASE)), list[Piece])
    return {name: {piece.id for piece in pieces} for name, pieces in lists.items()}


async def remove_strays(
    entries: Entries, mirror: Mirror, workers: Workers, stocks: Mapping[str, Set[str]]
) -> dict[str, set[str]]:
    """Gives those that each worker had. The ledger is read after the stocks, so it is no older."""
    if strays := await _unowned(entries, mirror, set().union(*stocks.values())):
        await mirror.sync()
        strays = await _unowned(entries, mirror, strays)
    await release(workers, found := {name: strays & ids for name, ids in stocks.items()})
    return found


async def release(workers: Workers, ids: Mapping[str, Set[str]]) -> None:
    orders = {name: Release(LEASE, sorted(own)) for name, own in ids.items() if own}
    await ask_all(workers, orders, type(None))


async def _unowned(entries: Entries, mirror: Mirror, ids: set[str]) -> set[str]:
    if not ids or CLOSED in (view := mirror.records):
        return set()
    keys = [key for key in view if key.startswith((TABLES, HISTORIES))]
    known = {family_of(unquote(key.rpartition("/")[2])) for key in keys}
    ids = {id for id in ids if id.partition("-")[0] in known}
    families = {id.partition("-")[0] for id in ids}
    for entry in [decode(view[key].value, Entry) for key in keys if key.startswith(TABLES)]:
        if entry.source.startswith(ON_WORKERS) and family_of(entry.name) in families:
            ids -= await asyncio.to_thread(_pieces, await entries.load(entry.table, Table))
    return ids


def _pieces(table: Table) -> set[str]:
    return {piece_of(table.name, chunk) for chunk in table.chunks}
