"""A coordinator's part in backing up written tables' files, and in giving restored ones their own.

A restored table gets a new folder, with copies of its files and metadata that lists only those. So
nothing that the backup's cluster does afterwards can reach it. It keeps its lineage, and a job that
was running moves to the copies if the originals have gone.
"""

import random
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from foresum.coordinator.jobs.copy_to import Unloads, folder_ids
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.restoring import CLOSED, require_attempt
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes.litter import folder_at, folder_for, folder_of, owned
from foresum.ledger import Change, View, revision_of
from foresum.model.catalog.entry import Entry
from foresum.model.codec import encode
from foresum.model.errors import Error, Refused, Unavailable
from foresum.model.messages.api import NO_WAIVER
from foresum.model.messages.backup_files import (
    CheckFile,
    MoveTable,
    OpenFolder,
    ReadFile,
    SaveFile,
    StageFile,
)
from foresum.model.table import Table
from foresum.model.table_files import Snapshot, folder_key, rows_digest
from foresum.model.unload import AddSnapshot, Destination
from foresum.wire import WHILE_ALIVE, Handlers, bulk

R = TypeVar("R")

WORKERS_TRIED = 3


class RestoredFiles:
    def __init__(self, store: JobStore, catalog: Catalog, unloads: Unloads) -> None:
        self._store, self._unloads, self._workers = store, unloads, unloads.workers
        self._entries, self._refresher = catalog.entries, catalog.refresher

        def passing(reply: type[R]) -> Callable[[object, object], Awaitable[R]]:
            return lambda _, order: self._ask(order, reply)

        self.handlers: Handlers = {
            ReadFile: bulk(passing(memoryview)),
            CheckFile: passing(type(None)),
            SaveFile: passing(str),
            StageFile: passing(type(None)),
            OpenFolder: lambda _, order: self._open(order),
            MoveTable: lambda _, order: self._move(order),
        }

    async def _ask(self, order: object, reply: type[R]) -> R:
        """One worker may lack a mount that another has."""
        links = [each.link for each in self._workers.live.values() if each.is_answering]
        failures = list[Error]()
        for link in random.sample(links, min(len(links), WORKERS_TRIED)):
            try:
                return await link.call(order, reply, WHILE_ALIVE)
            except Error as error:
                failures.append(error)
        failures.sort(key=lambda error: not isinstance(error, Unavailable))
        raise failures[0] if failures else Unavailable("no worker is up, to reach tables' files")

    async def _open(self, order: OpenFolder) -> Destination:
        """The folder is on record before it has any rows, as the restore may never end."""
        if not self._unloads.places:
            raise Refused("the configuration has no `outputs`, for the files of written tables")
        await self._store.mirror.sync()
        require_attempt(view := self._store.mirror.records, order.attempt)
        entry, _ = await self._entries.require(order.table)
        path, token = folder_for(view, self._unloads.places[0], None), secrets.token_hex(12)
        destination = Destination(f"{path}/{token}", token=token, is_table=True)
        volume = await self._unloads.open_first(destination)
        folder = folder_of(view, entry, path, volume, folder_ids(self._workers))

        def record(key: str, view: View) -> Change | None:
            return None if key in view else Change({key: 0}, {key: encode(folder)})

        await self._store.settle(partial(record, folder_key(path)))
        return replace(destination, volume=volume)

    async def _move(self, order: MoveTable) -> None:
        staged, refresher, mirror = order.destination, self._refresher, self._store.mirror
        folders, base = (staged.path.rpartition("/")[0],), f"{staged.path}/{order.metadata}"
        adding = AddSnapshot(staged, base, order.files, [], is_whole=True)
        source = (await self._ask(adding, Snapshot)).metadata
        while True:
            await mirror.sync()
            require_attempt(mirror.records, order.attempt)
            closure = {CLOSED: revision_of(mirror.records, CLOSED)}
            old, revision = await self._entries.require(order.table)
            if old.folders == folders:  # the call has been repeated
                return
            table = await refresher.table(old)
            screen = await refresher.histories.screen(old.name, source, table)
            new = replace(old, source=source, folders=folders, surveys=old.surveys + 1, places=None)
            new = await refresher.caught_up(new, screen, NO_WAIVER)
            left = _left(mirror.records, old, table)
            if await self._entries.write(new, revision, {**closure, **left.expect}, left.put):
                return


def _left(view: View, old: Entry, table: Table) -> Change:
    """The records of its old folders, by which a purge can tell if they are written later."""
    put = dict[str, bytes]()
    for folder in filter(None, (folder_at(view, path) for path in old.folders)):
        digest = rows_digest(path for path in table.by_path if path.startswith(f"{folder.path}/"))
        put[folder_key(folder.path)] = encode(replace(owned(folder, old), copied=digest))
    return Change({key: view[key].revision for key in put}, put)
