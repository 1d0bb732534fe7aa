"""Which folders a purge names, whatever the clocks of the COPYs' coordinators showed."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.audit import records
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.purging.outputs import Outputs
from foresum.ledger import Record
from foresum.model.catalog.audit import AuditRecord
from foresum.model.catalog.purge import (
    CheckVolumes,
    History,
    Purge,
    ReadTokens,
    Removed,
    history_key,
    purge_key,
)
from foresum.model.codec import decode, encode
from foresum.model.unload import Destination

BEGUN = Purge("people", "", 1.0, Removed(), frozenset(), frozenset(), ordinal=1.0)
OLD, NEW = "a" * 24, "b" * 24


class Rig:
    """A ledger, and a worker that sees these folders, each with the token in its `_SUCCESS`."""

    def __init__(self):
        self.view, self.folders = {}, {}
        self.mirror, self.blobs = Mock(listeners=[], records=self.view), Mock()
        self.archive = Archive(Mock(), self.mirror, self.blobs)
        workers = Mock(live={"w": Mock(link=Mock(call=self._look))})
        self.outputs = Outputs(self.archive, Mock(mirror=self.mirror, settle=self._settle), workers)

    @property
    def purge(self):
        return decode(self.view[purge_key("people")].value, Purge)

    def copy(self, token, at, path="/out/a"):
        about = {"tables": ("people",), "detail": path}
        record = AuditRecord(records.id_of_copy(token), at, "", "query", **about)
        self.mirror.listeners[0]({k: Record(v, 1) for k, v in records.as_put(record).items()})
        self.folders[path] = token

    async def begin(self):
        purge, ids = await self.outputs.noted_in(replace(BEGUN, revision=1), None, [])
        self.blobs.get = AsyncMock(return_value=encode(ids))
        self.view[purge_key("people")] = Record(encode(purge), 1)
        self.view[history_key("people")] = Record(encode(History(copies="ids")), 1)

    async def named(self):
        await self.outputs.review(self.purge, frozenset())
        return set(self.purge.outputs)

    async def _look(self, order, *_):
        if isinstance(order, CheckVolumes):
            return []
        found = {path: self.folders[path] for path in order.paths if path in self.folders}
        return found if isinstance(order, ReadTokens) else list(found)

    async def _settle(self, rule):
        if change := rule(self.view):
            self.view.update({key: Record(value, 2) for key, value in change.put.items()})


@pytest.mark.parametrize("at", [10.0, 30.0])
async def test_only_a_later_copys_token_clears_a_folder(at):
    (rig := Rig()).copy(OLD, 20.0)
    await rig.begin()
    rig.copy(NEW, at)
    for token in OLD, "", "c" * 24:
        rig.folders["/out/a"] = token
        assert await rig.named() == {"/out/a"}
    rig.folders["/out/a"] = NEW
    assert await rig.named() == set()


async def test_a_later_copy_stays_in_the_audit_log_though_its_clock_lagged():
    """The next purge finds it by its record."""
    (rig := Rig()).copy(OLD, 20.0)
    rig.folders.clear()
    await rig.begin()
    rig.copy(NEW, 10.0, "/out/b")
    assert await rig.archive._gone() == {records.id_of_copy(OLD)}


async def test_a_copy_that_is_recorded_while_the_purge_begins_is_named():
    await (rig := Rig()).begin()
    rig.copy(OLD, 20.0)
    await rig.outputs.note_late(rig.purge, [Mock(output=Destination("/out/a", token=OLD))])
    assert await rig.named() == {"/out/a"}
    rig.folders.clear()
    assert await rig.named() == set()
