"""Which files a purge records as erased, and which workers it bars. See `tables.erased`.

A file is erased if a table of that name has had it since the last purge, and it is now neither in
the table nor to be found at the source of a dropped or replaced one, if only as another table's
replicas. If only absent workers had it, it is looked for again when they return.
"""

import asyncio
from collections.abc import Set
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.history import Histories
from foresum.coordinator.catalog.sources.asking import CALL_SECONDS, ask_each
from foresum.coordinator.catalog.sources.looking import Looker, copy_of
from foresum.coordinator.catalog.sources.reclaiming import covers
from foresum.coordinator.catalog.sources.screening import hash_whole
from foresum.model.catalog.entry import Places
from foresum.model.catalog.purge import History, Purge
from foresum.model.errors import ChunkError, TableError, Unavailable
from foresum.model.table import Table
from foresum.tables import ON_WORKERS, SHARED
from foresum.tables.erased import (
    DIGEST,
    NONE,
    Digests,
    TakeDigests,
    digest,
    digests_in,
    digests_of,
    farewell,
    folder_bar,
    large_in,
)

LIST_SECONDS = 60.0
BATCH_FILES = 64


async def after_purge(
    histories: Histories, looker: Looker, history: History, table: Table | None
) -> History:
    """An erased file that has been put back stays erased, unless an operator has accepted it."""
    departed = await histories.departed(history)
    present = await asyncio.to_thread(digests_in, table) if table else NONE
    sources, elsewhere = [], NONE
    for source in history.sources if len(missing := np.setdiff1d(departed, present)) else ():
        kept = await histories.left_to_replicas(looker.workers.live)
        others = [
            d for c in kept if covers(source, c.path) for d in digests_of(c.path, c.fingerprint)
        ]
        there = np.union1d(await _found_at(looker, source, table), np.array(others, DIGEST))
        if len(found := np.intersect1d(missing, there)):
            sources.append(source)
            elsewhere = np.union1d(elsewhere, found)
    if history.source and len(found := await _found_at(looker, history.source, table)):
        sources.append(history.source)  # 0.3.0 dropped it, so its folders are barred but for these
        elsewhere = np.union1d(elsewhere, found)
    erased = np.union1d(await histories.load(history.erased), departed)
    erased = np.setdiff1d(erased, np.union1d(present, elsewhere))
    blobs = await histories.store(elsewhere), await histories.store(erased)
    after = History(sources, b"", *blobs, twins=history.twins)
    if table:
        after = await _with_twins(histories, looker, after, table, departed, erased)
    if history.held and not (table and table.is_local):  # which has seen those disks since
        live, held = looker.workers.live.keys(), await histories.held(history)
        held = {h: np.intersect1d(own, erased) for h, own in held.items() if live.isdisjoint(h)}
        if blob := await histories.store_held(held):
            after = replace(after, held=blob, sources=sorted({*sources, *history.sources}))
    return after


async def after_repeat(
    histories: Histories, looker: Looker, history: History, table: Table | None
) -> History:
    """Nobody has asked to erase the other files that have left since the purge began."""
    if not history.unseen:  # an earlier release began it
        return await after_purge(histories, looker, history, table)
    departed, unseen = await histories.departed(history), await histories.load(history.unseen)
    own = replace(history, recent=np.intersect1d(departed, unseen).tobytes(), departed=None)
    after = await after_purge(histories, looker, own, table)
    after = replace(after, sources=sorted({*after.sources, *history.sources}))
    return await histories.with_departed(after, np.setdiff1d(departed, unseen))


async def spare(histories: Histories, looker: Looker, name: str, back: Set[str]) -> None:
    """Allow a dropped table's files that all their holders, which were absent, prove to have."""

    async def change(history: History) -> History:
        held, purge = await histories.held(history), await histories.last_purge(name)
        sources = [source for source in history.sources if source.startswith(ON_WORKERS)]
        if not (holders := back & set().union(*held) - set(purge.barred if purge else ())):
            return history
        for holder in holders:
            found = [await _found_at(looker, source, None, holder) for source in sources]
            for group in [group for group in held if holder in group]:
                own, rest = (
                    np.intersect1d(held.pop(group), np.concat([NONE, *found])),
                    group - {holder},
                )
                held[rest] = np.union1d(held.get(rest, NONE), own)
        history = await histories.with_departed(history, held.pop(frozenset(), NONE))
        return replace(history, held=await histories.store_held(held))

    await histories.amend(name, change)


async def _with_twins(
    histories: Histories,
    looker: Looker,
    history: History,
    table: Table,
    departed: Digests,
    erased: Digests,
) -> History:
    """With a hash of each large file that has the fingerprint of one that has left."""
    gone, ever, live = set(departed.tolist()), set(erased.tolist()), {SHARED, *looker.workers.live}
    copies, marks = [], []
    for chunk in large_in(table) if gone else ():
        is_itself = farewell(chunk, True) in ever and farewell(chunk, False) not in gone
        holders = live.intersection(holder for holder, *_ in chunk.copies)
        if (mark := digest(chunk.fingerprint)) in gone and not is_itself and holders:
            copies.append((min(holders), chunk.path, chunk.size))
            marks.append(mark)
    if not copies:
        return history
    try:
        hashes = [digest(each.digest) for each in await hash_whole(looker.workers, copies)]
    except ChunkError as error:
        raise TableError(f"cannot purge {table.name}: {error}") from error
    old = (await histories.load(history.twins)).reshape(-1, 2)
    new = np.array([marks, hashes], DIGEST).T
    pairs = np.concat([old[~np.isin(old[:, 0], new[:, 0])], new])
    return replace(history, twins=await histories.store(pairs.ravel()))


def with_bars(
    purge: Purge, last: Purge | None, source: str, forgotten: Set[str], notes: Places
) -> Purge:
    """The bars hold for any folder if the erased files may have lain outside the `source`.

    `notes` are those of 0.3.0, which kept no fingerprints of the files that had left a table.
    """
    barred = last.barred if last else {}
    noted = *notes.unmounted.items(), *notes.folders.items()
    folders = {folder_bar(holder, scope) for holder, scopes in noted for scope in scopes}
    if folders or not source.startswith(ON_WORKERS) or (last and barred and last.source != source):
        source = ON_WORKERS
    new = dict.fromkeys({*forgotten, *notes.forgotten, *folders}, purge.began)
    return replace(purge, barred=barred | new, source=source)


async def _found_at(looker: Looker, source: str, table: Table | None, on: str = "") -> Digests:
    """Of the files there that are not the table's. What cannot be looked at is not found."""
    holders = [on] if on else looker.holders(source)
    looks = await looker.look(source, Places(), holders, 0, LIST_SECONDS, True)
    if on and isinstance(error := looks.failed.get(on), Unavailable):
        raise error
    found: list[int] = []

    async def ask(holder: str) -> None:
        files, only = looks.seen[holder].files, [holder] if holder else []
        paths = [f.path for f in files if not (table and copy_of(table, holder, f.path) == f)]
        starts = range(0, len(paths), BATCH_FILES)
        orders = [(TakeDigests(paths[at : at + BATCH_FILES]), only, CALL_SECONDS) for at in starts]
        with suppress(Unavailable):
            for digests in await ask_each(looker.workers, orders, list[int]):
                found.extend(digests)

    await asyncio.gather(*map(ask, looks.seen))
    return np.array(found, DIGEST)
