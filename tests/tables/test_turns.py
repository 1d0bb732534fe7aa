"""How a write finds its place in the order, with each race forced."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.receipts import Call, Receipt
from foresum.coordinator.files import refresh_lock
from foresum.coordinator.jobs.ddl import assume_waiting
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import Change, Mirror, SqliteLedger
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import encode
from foresum.model.config import Config, Member
from foresum.model.errors import Fenced
from foresum.model.messages.api import NO_WAIVER, NewTable

ROOT = Caller("root", True, True)
CONFIG = Config(coordinators=(Member("c", "127.0.0.1", 1),))


@asynccontextmanager
async def catalog_in(folder):
    mirror = Mirror(ledger := SqliteLedger(folder / "ledger.sqlite"))
    following = asyncio.create_task(mirror.run())
    blobs = Blobs(LocalBlobStore(folder / "blobs"), [], None)
    try:
        await mirror.reach(0)
        yield Catalog(ledger, mirror, blobs, Workers(), CONFIG), mirror
    finally:
        following.cancel()
        await ledger.close()


@pytest.mark.parametrize("names_revision", [True, False])
async def test_a_refresh_during_every_survey_starves_no_add(tmp_path, names_revision):
    async with catalog_in(tmp_path) as (catalog, mirror):
        surveys = []

        async def first_version(blank, *_):
            refresh = Call(f"refresh {len(surveys)}", "t", is_ordering=False)
            await mirror.commit(receipts.settle(mirror.records, refresh, Receipt(Entry(name="t"))))
            surveys.append(blank)
            return replace(blank, rows=7)

        async def add():
            since = mirror.revision if names_revision else None
            attempt = catalog.attempt(Call("add", "t", since), assume_waiting)
            return await catalog.add(attempt, "t", NewTable(str(tmp_path)), ROOT)

        catalog.refresher.first_version = first_version
        catalog._workers.live["w"] = None
        if names_revision:
            with pytest.raises(Fenced):
                await add()
        assert ((await add()).rows, len(surveys)) == (7, 1)


async def test_refreshes_with_no_gap_starve_no_replace_of_the_same_source(tmp_path):
    async with catalog_in(tmp_path) as (catalog, mirror):
        other = Catalog(catalog._ledger, mirror, catalog._entries.blobs, Workers(), CONFIG)
        refreshes, asked, followed = iter(range(1, 21)), [], []

        async def refresh(*_):
            old, revision = await other._entries.read("t")
            if number := next(refreshes, None):
                entry = old or Entry(name="t", source=str(tmp_path), lineage="old")
                await other._entries.write(replace(entry, surveys=number), revision)
            followed.append(old and old.rows)

        async def survey(entry, *_):
            asked.append(asyncio.create_task(other._refresh(None, "t", NO_WAIVER)))
            await asyncio.wait(asked[-1:], timeout=0.3)  # in vain, if it is kept back
            return replace(entry, rows=7)

        await refresh()
        catalog.refresher.first_version = catalog.refresher.caught_up = survey
        other.refresher = SimpleNamespace(refresh=refresh)
        catalog._workers.live["w"] = None
        attempt = catalog.attempt(Call("add", "t"), assume_waiting)
        added = await catalog.add(attempt, "t", NewTable(str(tmp_path), replace=True), ROOT)
        assert added.rows == 7
        assert next(refreshes, None), "it ended only once the refreshes had"
        await asyncio.gather(*asked)
        assert len(followed) == len(asked) + 1


async def test_a_replace_that_is_given_up_keeps_refreshes_back_only_once(tmp_path, monkeypatch):
    monkeypatch.setattr(refresh_lock, "SPARE_SECONDS", 0.1)
    async with catalog_in(tmp_path) as (_, mirror):
        old = Entry(name="t", lineage="old")
        await mirror.commit(Change({}, {key_of("t"): encode(old)}))
        await refresh_lock.pause(mirror, old, 0)
        began = time.monotonic()
        await refresh_lock.wait_out(mirror, "T")
        assert time.monotonic() - began >= 0.1 and list(mirror.records) == [key_of("t")]
