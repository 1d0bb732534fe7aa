"""Deletes the files that written tables no longer have: see `model.table_files`.

A folder is listed first, and the ledger is read after that. So each file in the list was either in
an open staging, or in a version that an entry named, or can never be needed again. An operator may
have added any of them as another table, by any path, so the files of all entries are spared.

A folder that came with a backup may have the only copy of writes that were made since, and may be
in use by another cluster. So it is never written again, and only a purge sweeps it, once one of
that cluster's workers shows that this is its successor.
"""

import asyncio
import logging
import random
import re
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.access.identity import id_of
from foresum.coordinator.access.tenures import merged
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.restoring import CLOSED
from foresum.ledger import Change, Record, View, keys_under, revision_of
from foresum.model.catalog.entry import TABLES, Entry, key_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Error, Unavailable
from foresum.model.job import Job
from foresum.model.table import Table
from foresum.model.table_files import (
    FOLDERS,
    ROOT,
    Folder,
    ListFolder,
    MatchFiles,
    SweepFolder,
    Swept,
    folder_key,
)
from foresum.model.unload import STAGINGS, Staging
from foresum.wire import Link

LOOK_SECONDS, CALL_SECONDS = 30.0, 600.0
AGEING_SECONDS = 3600.0
"""Litter is aged so often, as a change of sweeper loses the time since the last sweep."""
FOLDERS_AT_ONCE = 256
"""So many are looked at between two turns of the event loop."""
OWN_METADATA = re.compile(r".*/\d+-\d+\.metadata\.json")
log = logging.getLogger(__name__)


def folder_at(view: View, path: str) -> Folder | None:
    record = view.get(folder_key(path))
    return decode(record.value, Folder) if record else None


def folders_in(view: View) -> list[Folder]:
    return [decode(view[key].value, Folder) for key in keys_under(view, FOLDERS)]


def folder_for(view: View, place: str, table: Entry | None) -> str:
    """Where a table's next files are to go."""
    root = f"{place.rstrip('/')}/{ROOT}/"
    for path in table.folders[-1:] if table else ():
        if not ((folder := folder_at(view, path)) and folder.is_restored) and path.startswith(root):
            return path
    return root + secrets.token_hex(8)


def folder_of(view: View, entry: Entry, path: str, volume: str, workers: tuple[str, ...]) -> Folder:
    """The record of a new folder, for copies of the table's files."""
    names = (old.tables for each in entry.folders if (old := folder_at(view, each)))
    return owned(Folder(path, volume, frozenset().union(*names), workers), entry)


def adopting(view: View, jobs: Iterable[Job], tables: Iterable[Entry | None]) -> Change:
    """For the commit of these jobs' files: their stagings end, and their folders are on record."""
    expect, folders = dict[str, int](), dict[str, Folder]()

    def known(path: str) -> Folder | None:
        return folders.get(folder_key(path)) or folder_at(view, path)

    for job in jobs:
        if job.makes and job.unloads and (staging := rules.staging_of(view, job)):
            key, path = STAGINGS + job.unloads.token, job.unloads.path.rpartition("/")[0]
            expect[key], old = view[key].revision, known(path)
            names = frozenset((job.makes.name.lower(), *(old.tables if old else ())))
            new = Folder(path, job.unloads.volume, names, staging.workers)
            earlier = dict.fromkeys(old.origins or () if old else (), 0.0)
            origins = frozenset(merged(job.origins, earlier))
            folders[folder_key(path)] = replace(new, ids=old.ids if old else (), origins=origins)
    for entry in filter(None, tables):
        for old in filter(None, map(known, entry.folders)):
            folders[folder_key(old.path)] = owned(old, entry)
    put, ended = {key: encode(folder) for key, folder in folders.items()}, tuple(expect)
    return Change(expect | {key: revision_of(view, key) for key in put}, put, ended)


def owned(folder: Folder, entry: Entry) -> Folder:
    ids = tuple(sorted({*folder.ids, id_of(entry.name, entry.guard)}))
    tables, origins = folder.tables | {entry.name.lower()}, frozenset(entry.origins or ())
    return replace(folder, tables=tables, ids=ids, origins=origins)


class Contents(NamedTuple):
    """Of a folder, but for its open stagings."""

    files: list[str]
    owners: list[Entry]
    """The written tables whose folder it is."""
    others: dict[str, list[str]]
    """By table, those of the files that it has, though it was added from them."""
    versions: dict[str, str]
    """Of those tables."""


class Litter:
    def __init__(
        self, store: JobStore, entries: Entries, workers: Workers, kept_hours: float
    ) -> None:
        self._store, self._entries, self._workers = store, entries, workers
        self._view, self._seconds = store.mirror.records, 3600 * kept_hours
        self._last: dict[str, tuple[str, float]] = {}
        """For each folder with litter, the id of its last sweep from here, and when that ended."""
        self._owners = defaultdict[str, dict[str, Entry]](dict)
        """By folder and key."""
        self._written, self._added = dict[str, Entry](), dict[str, Entry]()
        """The tables of files, by key."""
        store.mirror.listeners.append(self._follow)

    def owners(self, path: str) -> list[Entry]:
        return list(self._owners.get(path, {}).values())

    async def run(self, is_my_turn: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(min(LOOK_SECONDS, 1 + self._seconds))
            for number, key in enumerate(keys_under(self._view, FOLDERS) if is_my_turn() else ()):
                if number % FOLDERS_AT_ONCE == 0:
                    await asyncio.sleep(0)
                if key in self._view and CLOSED not in self._view:
                    await self._tend(key, decode(self._view[key].value, Folder))

    async def purge(self, folder: Folder) -> list[str]:
        """All that its table no longer has goes now, even if it came with a backup.

        Gives the other tables that have some of those files, and so keep them.
        """
        return await self._sweep(replace(folder, is_restored=False), 0.0)

    async def contents(self, path: str, volume: str) -> Contents:
        link, view, before = self._link(), self._view, _metadata(self.owners(path))
        sizes = await link.call(ListFolder(path, volume), dict[str, int], CALL_SECONDS)
        await self._store.mirror.sync()
        for source in set(before).intersection(_metadata(self.owners(path))):
            if source.startswith(f"{path}/") and source not in sizes:  # so it may lack others too
                raise Unavailable(f"its listing lacks {source}")
        if CLOSED in view:  # a restore has yet to load some entries
            raise Unavailable("a restore has not ended")
        stagings = (decode(view[each].value, Staging) for each in keys_under(view, STAGINGS))
        busy = tuple(f"{staging.destination.staging}/" for staging in stagings)
        files, owners = [each for each in sizes if not each.startswith(busy)], self.owners(path)
        added = list(self._added.values()) if files else []
        metadata = {e.name: e.source for e in added if OWN_METADATA.fullmatch(e.source)}
        alike, others = dict[str, list[str]](), dict[str, list[str]]()
        for entry in added:
            table = await self._entries.load(entry.table, Table)
            if len(places := np.flatnonzero(np.isin(table.sizes, [*sizes.values()]))):
                alike[entry.name] = [table.chunks[place].path for place in places]
            await asyncio.sleep(0)
        if alike or metadata:
            order = MatchFiles(path, files, alike, metadata)
            others = await link.call(order, dict[str, list[str]], CALL_SECONDS)
        versions = {entry.name: _version(entry) for entry in added if entry.name in others}
        return Contents(files, owners, others, versions)

    def is_as_kept(self, folder: Folder) -> bool:
        """Whether the other tables that had files there at its last sweep are as they were."""
        now = ((self._added.get(key_of(name)), was) for name, was in folder.keepers.items())
        return all(entry and _version(entry) == was for entry, was in now)

    async def _tend(self, key: str, folder: Folder) -> None:
        waited = time.monotonic() - self._last[key][1] if key in self._last else inf
        owners = self.owners(folder.path)
        try:
            if owners and folder.origins is None:  # an earlier release recorded it
                revision, new = self._view[key].revision, owned(folder, owners[0])
                await self._store.settle(partial(_rewritten, key, revision, new))
            elif folder.is_restored:
                if not owners and waited >= AGEING_SECONDS:  # its record ends once it is empty
                    self._last[key] = "", time.monotonic()
                    await self._sweep(folder, inf)
            elif (
                (folder.due is not None and min(folder.due, AGEING_SECONDS) <= waited)
                or folder.swept != _metadata(owners)
                or not self.is_as_kept(folder)
            ):
                await self._sweep(folder, self._seconds)
        except Error as error:
            log.warning("cannot sweep %s yet: %s", folder.path, error)

    async def _sweep(self, folder: Folder, seconds: float) -> list[str]:
        revision = revision_of(self._view, key := folder_key(folder.path))
        found, swept = await self.contents(folder.path, folder.volume), Swept()
        metadata = _metadata(found.owners)
        if found.files:
            if folder.is_restored:
                return []
            id, (after, ended) = secrets.token_hex(8), self._last.pop(key, ("", inf))
            times = seconds, id, after, max(0.0, time.monotonic() - ended)
            order = SweepFolder(folder.path, found.files, list(metadata), *times, found.others)
            if (swept := await self._link().call(order, Swept, CALL_SECONDS)).due:
                self._last[key] = id, time.monotonic()
        new = replace(folder, swept=metadata, due=swept.due, keepers=found.versions)
        is_needed = bool(metadata or swept.due or found.versions)
        with suppress(Unavailable):
            await self._store.settle(partial(_rewritten, key, revision, new if is_needed else None))
        return swept.keepers

    def _link(self) -> Link:
        if not (links := [each.link for each in self._workers.live.values() if each.is_answering]):
            raise Unavailable("no worker is up")
        return random.choice(links)

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if key.startswith(FOLDERS) and record is None:
                self._last.pop(key, None)
            if not key.startswith(TABLES):
                continue
            self._added.pop(key, None)
            for path in old.folders if (old := self._written.pop(key, None)) else ():
                del self._owners[path][key]
                if not self._owners[path]:
                    del self._owners[path]
            if record and (entry := decode(record.value, Entry)).table:
                (self._written if entry.folders else self._added)[key] = entry
                for path in entry.folders:
                    self._owners[path][key] = entry


def _metadata(owners: Iterable[Entry]) -> tuple[str, ...]:
    return tuple(sorted(entry.source for entry in owners))


def _version(entry: Entry) -> str:
    return f"{entry.lineage} {entry.version}"


def _rewritten(key: str, revision: int, folder: Folder | None, view: View) -> Change | None:
    """Unless it has been written since it was read."""
    if not revision or revision_of(view, key) != revision:
        return None
    if folder:
        return Change({key: revision}, {key: encode(folder)})
    return Change({key: revision}, {}, (key,))
