"""Which files a purge records as erased, and which workers it bars. See `tables.erased`.

A file is erased if a table of that name has had it since the last purge, and it is now neither in
the table nor to be found at the source of a dropped or replaced one, if only as another table's
replicas. If only absent workers had it, it is looked for again when they return.
"""

import asyncio
from collections.abc import Set
from contextlib import suppress

import numpy as np
from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.files.content_hashes import identified
from foresum.coordinator.files.deleted import deleted_in, united
from foresum.coordinator.files.history import Histories
from foresum.coordinator.files.listings import Looker, copy_of
from foresum.coordinator.files.orphan_replicas import covers, is_settled, trace
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.catalog.purge import History, Purge
from foresum.model.errors import Unavailable
from foresum.model.table import Chunk, Table
from foresum.tables import ON_WORKERS, Listed
from foresum.tables.erased import (
    DIGEST,
    NONE,
    Digests,
    digests_in,
    folder_bar,
    matching,
    outlined,
    recorded,
)

LIST_SECONDS = 60.0
_read: TTLCache[str, dict[str, dict[Listed, Chunk]]] = TTLCache(256, 3600.0)
"""By source and holder, the files that were read whole, for as long as they are listed alike.

Any refresh spoils a try at a purge, so the next try must be quicker than a growing table."""


async def after_purge(
    histories: Histories, looker: Looker, history: History, table: Table | None
) -> History:
    """An erased file that has been put back stays erased, unless an operator has accepted it."""
    departed = await histories.departed(history)
    present = await asyncio.to_thread(digests_in, table) if table else NONE
    present = np.setdiff1d(present, outlined(table.chunks if table else ()))
    sources, elsewhere, seen = [], NONE, list[Chunk]()
    for source in history.sources if len(missing := np.setdiff1d(departed, present)) else ():
        kept = await histories.left_to_replicas(looker.workers.live)
        seen += (files := await _found_at(looker, source, table))
        there = matching([*files, *(chunk for chunk in kept if covers(source, chunk.path))])
        # A file that was never read whole stays erased, but for the bytes that it has now.
        unread = set(np.intersect1d(missing, outlined(files)).tolist())
        like = (f for f in files if not unread.isdisjoint(outlined([f]).tolist()))
        alike = np.array([digest for file in like for digest in recorded(file)], DIGEST)
        if len(found := np.union1d(np.intersect1d(missing, there), alike)):
            sources.append(source)
            elsewhere = np.union1d(elsewhere, found)
    if history.source and len(found := matching(await _found_at(looker, history.source, table))):
        sources.append(history.source)  # 0.3.0 dropped it, so its folders are barred but for these
        elsewhere = np.union1d(elsewhere, found)
    erased = np.union1d(await histories.load(history.erased), departed)
    erased = np.setdiff1d(erased, np.union1d(present, elsewhere))
    blobs = await histories.store(elsewhere), await histories.store(erased)
    after = History(sources, b"", *blobs, deleted=history.deleted, copies=history.copies)
    own = table.chunks if table else []
    if history.deleted or any(chunk.logged and chunk.logged.deletes for chunk in (*own, *seen)):
        rows = await histories.deleted_rows(history) | await deleted_in(looker.workers, own)
        rows = united(rows, await deleted_in(looker.workers, [*own, *seen]) if seen else {})
        after = await histories.with_deleted(after, rows)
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
    return await _among(histories, looker, history, table, await undecided(histories, history))


async def after_drop(histories: Histories, looker: Looker, history: History) -> History:
    """As `after_repeat`, once the table has ended. Files that may live only as replicas stay."""
    labels = await histories.labels(history)
    fates = await trace(looker.workers, labels)
    kept = matching(label for id, label in labels.items() if not is_settled(fates[id]))
    if not len(due := np.setdiff1d(await undecided(histories, history), kept)):
        return history
    return replace(await _among(histories, looker, history, None, due), labels=history.labels)


async def undecided(histories: Histories, history: History) -> Digests:
    """The files that the last purge could not see, and that have left the table since."""
    return np.intersect1d(await histories.departed(history), await histories.load(history.unseen))


async def _among(
    histories: Histories, looker: Looker, history: History, table: Table | None, due: Digests
) -> History:
    departed = await histories.departed(history)
    own = replace(history, recent=due.tobytes(), departed=None)
    after = await after_purge(histories, looker, own, table)
    after = replace(after, sources=sorted({*after.sources, *history.sources}))
    return await histories.with_departed(after, np.setdiff1d(departed, due))


async def spare(histories: Histories, looker: Looker, name: str, back: Set[str]) -> None:
    """Allow a dropped table's files that all their holders, which were absent, prove to have."""

    async def change(history: History) -> History:
        held, purge = await histories.held(history), await histories.last_purge(name)
        sources = [source for source in history.sources if source.startswith(ON_WORKERS)]
        if not (holders := back & set().union(*held) - set(purge.barred if purge else ())):
            return history
        for holder in holders:
            found = [matching(await _found_at(looker, source, None, holder)) for source in sources]
            for group in [group for group in held if holder in group]:
                own, rest = (
                    np.intersect1d(held.pop(group), np.concat([NONE, *found])),
                    group - {holder},
                )
                held[rest] = np.union1d(held.get(rest, NONE), own)
        history = await histories.with_departed(history, held.pop(frozenset(), NONE))
        return replace(history, held=await histories.store_held(held))

    await histories.amend(name, change)


def with_bars(
    purge: Purge, last: Purge | None, source: str, forgotten: Set[str], notes: SourceState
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


async def old_originals(
    histories: Histories, looker: Looker, entry: Entry, table: Table
) -> tuple[dict[str, set[str]], set[str]] | None:
    """By holder, the paths of the erased files at its source. Then the holders that failed.

    None if no file is erased.
    """
    screen = await histories.screen(entry.name, entry.source, table)
    if not len(erased := np.setdiff1d(screen.erased, screen.departed)):
        return None
    files, unread = await _others_at(looker, entry.source, table)
    found = dict[str, set[str]]()
    for holder, own in files.items():
        among = set(np.intersect1d(matching(own), erased).tolist())
        found[holder] = {file.path for file in own if among.intersection(matching([file]))}
    return found, unread


async def _found_at(looker: Looker, source: str, table: Table | None, on: str = "") -> list[Chunk]:
    """What cannot be looked at is not found."""
    files, _ = await _others_at(looker, source, table, on)
    return [chunk for own in files.values() for chunk in own]


async def _others_at(
    looker: Looker, source: str, table: Table | None, on: str = ""
) -> tuple[dict[str, list[Chunk]], set[str]]:
    """By holder, the files there that are not the table's. Then the holders that failed."""
    holders = [on] if on else looker.holders(source)
    looks = await looker.look(source, SourceState(), holders, 0, LIST_SECONDS, True)
    if on and isinstance(error := looks.failed.get(on), Unavailable):
        raise error
    earlier, known = _read.get(source, {}), dict[str, dict[Listed, Chunk]]()
    failed = {*looks.failed, *looks.seen}

    async def ask(holder: str) -> None:
        files, only = looks.seen[holder].files, [holder] if holder else []
        files = [f for f in files if not (table and copy_of(table, holder, f.path) == f)]
        before = earlier.get(holder, {})
        own = known[holder] = {file: before[file] for file in files if file in before}
        unread = {file.path: file for file in files if file not in own}
        with suppress(Unavailable):
            chunks = await identified(looker.workers, list(unread.values()), only)
            own |= {unread[chunk.path]: chunk for chunk in chunks}
            failed.discard(holder)

    await asyncio.gather(*map(ask, looks.seen))
    _read[source] = earlier | known
    return {holder: list(own.values()) for holder, own in known.items()}, failed
