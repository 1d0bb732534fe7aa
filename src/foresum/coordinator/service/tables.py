"""The asks that read and write tables."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Any, Literal

from msgspec.structs import replace

from foresum.coordinator.audit import records
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.receipts import RECEIPTS, Call
from foresum.coordinator.restoring import era, own_revision
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import Mirror
from foresum.model.catalog.access import NO_SOURCE, WITHHELD, Caller
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import PurgeTable
from foresum.model.errors import Denied
from foresum.model.messages import service
from foresum.model.messages.api import TableInfo, Waiver

WAIT_SECONDS = 60.0
"""After so long, a gateway is asked whether its client still waits for a table's samples."""


class TableAnswers:
    def __init__(self, catalog: Catalog, mirror: Mirror) -> None:
        self._catalog, self._access = catalog, catalog.access
        self._mirror, self._visible = mirror, catalog.columns.visible
        self.answers: Answers = {
            service.ListTables: self._list,
            service.GetTable: self._get,
            service.GetColumns: self._columns,
            service.AwaitSamples: self._await_samples,
            service.GetRevision: self._revision,
            service.AddTable: self._add,
            service.AlterTable: self._alter,
            service.RefreshTable: self._refresh,
            service.AnnounceFiles: self._announce,
            service.UploadTable: self._upload,
            service.DropTable: self._drop,
            service.ShareTable: self._share,
        }

    async def _list(self, _: Visit, ask: service.ListTables) -> list[TableInfo]:
        await self._mirror.sync()
        return [self._info(ask.caller, entry) for entry in self._access.tables(ask.caller)]

    async def _get(self, _: Visit, ask: service.AboutTable[Any]) -> TableInfo:
        return self._info(ask.caller, self._access.table(ask.caller, ask.name))

    async def _columns(self, _: Visit, ask: service.GetColumns) -> dict[str, str]:
        return await self._visible(ask.caller, self._access.table(ask.caller, ask.name))

    async def _await_samples(self, visit: Visit, ask: service.AwaitSamples) -> TableInfo | None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._catalog.wait_sampled(ask.name), WAIT_SECONDS)
            await self._mirror.sync()
            return await self._get(visit, ask)
        return None

    async def _revision(self, _: Visit, ask: service.GetRevision) -> int:
        if not ask.may_lag:
            await self._mirror.sync()
        return era(self._mirror.records) + self._mirror.revision

    async def _add(self, visit: Visit, ask: service.AddTable) -> TableInfo | None:
        entry = await self._catalog.add(self.attempt(visit, ask), ask.name, ask.table, ask.caller)
        return self._info(ask.caller, entry) if entry else None

    async def _alter(self, visit: Visit, ask: service.AlterTable) -> TableInfo | None:
        attempt = self.attempt(visit, ask)
        entry = await self._catalog.alter(attempt, ask.name, ask.options, ask.caller)
        return self._info(ask.caller, entry) if entry else None

    async def _refresh(self, visit: Visit, ask: service.RefreshTable) -> TableInfo | None:
        await self._mirror.sync()
        old = self._require_refresher(ask)
        waiver = Waiver(*(getattr(ask, name) for name in Waiver.__struct_fields__))
        entry = await self._catalog.refresh(self.attempt(visit, ask), ask.name, waiver)
        if entry:
            with suppress(Denied):  # it may have been closed meanwhile, but the refresh is done
                self._access.require_table(ask.caller, entry, "read")
                info = self._info(ask.caller, entry)
                idle = await self._catalog.idle_globs(old, entry, waiver) if old else []
                return replace(info, warnings=(*info.warnings, *idle))
        return None

    async def _announce(self, visit: Visit, ask: service.AnnounceFiles) -> TableInfo | None:
        await self._mirror.sync()
        self._require_refresher(ask)
        attempt = self.attempt(visit, ask)
        entry = await self._catalog.announcer.announce(attempt, ask.name, ask.files)
        return self._info(ask.caller, entry) if entry else None

    def _require_refresher(self, ask: service.TableWrite[Any]) -> Entry | None:
        """Gives the table, unless the call has been settled."""
        if RECEIPTS + ask.call in self._mirror.records:
            return None
        old = self._access.table(ask.caller, ask.name)
        self._access.require_table(ask.caller, old, "refresh")
        return old

    async def _upload(self, visit: Visit, ask: service.UploadTable) -> TableInfo | None:
        rows = await self._catalog.read_upload(ask.caller.user, ask.name, memoryview(ask.stream))
        entry = await self._catalog.put_lookup(
            self.attempt(visit, ask), ask.name, rows, ask.replace, ask.caller, ask.private
        )
        return self._info(ask.caller, entry) if entry else None

    async def _drop(self, visit: Visit, ask: service.DropTable) -> None:
        await self._catalog.drop(self.attempt(visit, ask), ask.name, ask.caller)

    async def _share(self, visit: Visit, ask: service.ShareTable) -> None:
        attempt = self.attempt(visit, ask)
        await self._catalog.share(attempt, ask.name, ask.grant, ask.is_granted, ask.caller)

    def attempt(self, visit: Visit, ask: service.TableWrite[Any]) -> Attempt:
        """Calls that only add files undo only a removal, so they need not shut out each other."""
        only_adds = isinstance(ask, service.AnnounceFiles) and not ask.files.remove
        is_ordering = not (only_adds or isinstance(ask, service.RefreshTable))
        is_ordering |= isinstance(ask, service.RefreshTable) and self._removes_announced(ask)
        record = tuple(records.as_put(records.of_write(ask, self._access.entry(ask.name))).items())
        since = own_revision(self._mirror.records, ask.since)
        may_undo = (is_ordering or only_adds) and not isinstance(ask, PurgeTable)
        if (is_undated := may_undo and since is None) and (old := self._access.entry(ask.name)):
            self._access.require_table(ask.caller, old, "read")  # before it is asked for a revision
        call = Call(ask.call, ask.name, since, is_ordering, is_undated, record, "", ask.caller)
        call = call._replace(heeds_refreshes=may_undo)
        return self._catalog.attempt(call, partial(visit.require_caller, ask.ticket))

    def _removes_announced(self, ask: service.RefreshTable) -> bool:
        entry = self._access.entry(ask.name)
        return bool(entry and entry.is_announced and (ask.remove or ask.forget_absent))

    def _info(self, caller: Caller, entry: Entry) -> TableInfo:
        entry, grants = self._catalog.following.describe(entry), self._access.grants(caller, entry)
        if self._access.columns(caller, entry) is not None:  # these may tell of any column
            why = entry.refresh_problem and WITHHELD
            entry = replace(entry, problem=None, delay=None, refresh_problem=why, warnings=())
            entry = replace(entry, source=entry.source and NO_SOURCE)
        samples: Literal["stored", "building", "none"] = "stored" if entry.sampled else "building"
        return TableInfo(
            name=entry.name,
            source=None if entry.is_lookup else entry.source,
            version=entry.table,
            chunks=entry.chunks,
            rows=entry.rows,
            bytes=entry.size,
            samples=samples if entry.samples else "none",
            problem=entry.problem or entry.delay or entry.refresh_problem or "",
            warnings=entry.warnings,
            stale=entry.refresh_problem or "",
            pinned=entry.pinned,
            checked=entry.checked,
            private=entry.guard.private,
            owner=entry.guard.owner,
            view=entry.view.sql if entry.view and self._access.may_know(caller, entry) else None,
            readers=tuple(sorted(grant.user for grant in grants if grant.user)),
            grants=tuple(grants),
            absent=entry.absent,
            follow=entry.follow,
            copies=entry.copies,
            retention=entry.retention,
            max_age=entry.max_age,
        )
