"""Deletes the files that written tables no longer have: see `model.table_files`.

A folder is listed first, and the ledger is read after that. So each file in the list was either in
an open staging, or in a version that an entry named, or can never be needed again.

A folder that came with a backup may have the only copy of writes that were made since, and may be
in use by another cluster. So it is never written again, and only a purge sweeps it, once one of
that cluster's workers shows that this is its successor.
"""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from math import inf

from msgspec.structs import replace

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.copy_to import is_foreign
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.restoring import CLOSED
from foresum.ledger import Change, View, keys_under, revision_of
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.codec import decode, encode
from foresum.model.errors import Error, Unavailable
from foresum.model.job import Job
from foresum.model.table_files import FOLDERS, ROOT, Folder, ListFolder, SweepFolder, folder_key
from foresum.model.unload import STAGINGS, Staging

LOOK_SECONDS, CALL_SECONDS = 30.0, 600.0
AGEING_SECONDS = 3600.0
"""Litter is aged so often, as a change of sweeper loses the time since the last sweep."""
log = logging.getLogger(__name__)


def folders_in(view: View) -> dict[str, Folder]:
    return {key: decode(view[key].value, Folder) for key in keys_under(view, FOLDERS)}


def folder_for(view: View, place: str, table: Entry | None) -> str:
    """Where a table's next files are to go."""
    root = f"{place.rstrip('/')}/{ROOT}/"
    for path in table.folders[-1:] if table else ():
        record = view.get(folder_key(path))
        is_ours = record is None or not decode(record.value, Folder).is_restored
        if is_ours and path.startswith(root):
            return path
    return root + secrets.token_hex(8)


def folder_of(view: View, entry: Entry, path: str, volume: str, workers: tuple[str, ...]) -> Folder:
    """The record of a new folder, for copies of the table's files."""
    records = filter(None, (view.get(folder_key(each)) for each in entry.folders))
    names = (decode(record.value, Folder).tables for record in records)
    return Folder(path, volume, frozenset([entry.name.lower()]).union(*names), workers)


def adopting(view: View, jobs: Iterable[Job], tables: Iterable[Entry | None]) -> Change:
    """For the commit of these jobs' files: their stagings end, and their folders are on record."""
    expect, folders = dict[str, int](), dict[str, Folder]()

    def known(path: str) -> Folder | None:
        record = view.get(key := folder_key(path))
        return folders.get(key) or (decode(record.value, Folder) if record else None)

    for job in jobs:
        if job.makes and job.unloads and (staging := rules.staging_of(view, job)):
            key, path = STAGINGS + job.unloads.token, job.unloads.path.rpartition("/")[0]
            expect[key], old = view[key].revision, known(path)
            names = frozenset((job.makes.name.lower(), *(old.tables if old else ())))
            folders[folder_key(path)] = Folder(path, job.unloads.volume, names, staging.workers)
    for entry in filter(None, tables):
        for old in filter(None, map(known, entry.folders)):
            folders[folder_key(old.path)] = replace(old, tables=old.tables | {entry.name.lower()})
    put, ended = {key: encode(folder) for key, folder in folders.items()}, tuple(expect)
    return Change(expect | {key: revision_of(view, key) for key in put}, put, ended)


class Litter:
    def __init__(self, store: JobStore, workers: Workers, kept_hours: float) -> None:
        self._store, self._workers, self._seconds = store, workers, 3600 * kept_hours
        self._view = store.mirror.records
        self._last: dict[str, tuple[str, float]] = {}
        """For each folder with litter, the id of its last sweep from here, and when that ended."""

    async def run(self, is_my_turn: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(min(LOOK_SECONDS, 1 + self._seconds))
            if not (is_my_turn() and (folders := folders_in(self._view))):
                continue
            entries = self._entries()
            for key, folder in folders.items():
                waited = time.monotonic() - self._last[key][1] if key in self._last else inf
                is_due = folder.due is not None and min(folder.due, AGEING_SECONDS) <= waited
                if is_due or folder.swept != _metadata(folder, entries):
                    try:
                        await self._sweep(key, folder, self._seconds)
                    except Error as error:
                        log.warning("cannot sweep %s yet: %s", folder.path, error)

    async def purge(self, tables: Collection[str]) -> None:
        """All that they no longer have goes now, unless it is in another cluster's folder.

        That leaves a restored folder like any other.
        """
        for key, folder in folders_in(self._view).items():
            if not (folder.tables.isdisjoint(tables) or is_foreign(folder, self._workers)):
                await self._sweep(key, replace(folder, is_restored=False), 0.0)

    def foreign(self, table: str) -> tuple[str, ...]:
        folders = (f for f in folders_in(self._view).values() if table.lower() in f.tables)
        return tuple(folder.path for folder in folders if is_foreign(folder, self._workers))

    def _entries(self) -> list[Entry]:
        entries = (decode(self._view[key].value, Entry) for key in keys_under(self._view, TABLES))
        return [entry for entry in entries if f"/{ROOT}/" in entry.source]

    async def _sweep(self, key: str, folder: Folder, seconds: float) -> None:
        if not (links := [each.link for each in self._workers.live.values() if each.is_answering]):
            raise Unavailable("no worker is up")
        call, view, revision = random.choice(links).call, self._view, revision_of(self._view, key)
        if folder.is_restored and _metadata(folder, self._entries()):
            return
        files = await call(ListFolder(folder.path, folder.volume), list[str], CALL_SECONDS)
        await self._store.mirror.sync()
        if CLOSED in view:  # a restore has yet to load some entries
            raise Unavailable("a restore has not ended")
        stagings = (decode(view[each].value, Staging) for each in keys_under(view, STAGINGS))
        busy = tuple(f"{staging.destination.staging}/" for staging in stagings)
        metadata, left = _metadata(folder, self._entries()), None
        if files := [path for path in files if not path.startswith(busy)]:
            if folder.is_restored:
                return
            id, (after, ended) = secrets.token_hex(8), self._last.pop(key, ("", inf))
            elapsed = max(0.0, time.monotonic() - ended)
            order = SweepFolder(folder.path, files, list(metadata), seconds, id, after, elapsed)
            left = await call(order, float | None, CALL_SECONDS)  # type: ignore[arg-type]
            if left:
                self._last[key] = id, time.monotonic()
        new = replace(folder, swept=metadata, due=left)
        with suppress(Unavailable):
            await self._store.settle(partial(_noted, key, revision, new))


def _metadata(folder: Folder, entries: Sequence[Entry]) -> tuple[str, ...]:
    """An operator may have added a table from one of its metadata files."""
    own = (e for e in entries if folder.path in e.folders or e.source.startswith(folder.path))
    return tuple(sorted(entry.source for entry in own))


def _noted(key: str, revision: int, folder: Folder, view: View) -> Change | None:
    """Unless it has been written since it was listed."""
    if revision_of(view, key) != revision:
        return None
    if folder.swept or folder.due:
        return Change({key: revision}, {key: encode(folder)})
    return Change({key: revision}, {}, (key,))
