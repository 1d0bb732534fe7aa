"""Packs are copied again as workers come and go, whatever dies meanwhile."""

import asyncio
import shutil
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.synopses import pack_repair as repairing
from foresum.coordinator.synopses import repair_loop, upkeep
from foresum.coordinator.synopses.pack_moves import Pool, moves_for
from foresum.ledger import MemoryLedger
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, NotFound
from foresum.model.pieces import FetchShared
from foresum.model.synopses.placement import Site
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.pieces import sinks
from foresum.synopses.samples import calls
from foresum.wire import WHILE_ALIVE
from tests.samples.test_pool import pool  # noqa: F401


def pack_on(chunk, home):
    return Pack(f"p{chunk}", "rank", 0, ChunkSet([chunk]), 1, 1, (home,))


class Scene:
    def __init__(self, hosts, folder):
        self.pool = hosts
        self.entries = Entries(MemoryLedger(), Blobs(LocalBlobStore(folder / "blobs"), [], None))
        self.repair = repairing.PackRepair(self.entries, None, hosts.workers, lambda: True)

    async def begin(self):
        """Samples are built on a, b and c."""
        table, built = self.pool.lab.survey(), await self.pool.build()
        blobs = {"table": await self.entries.store(table)}
        blobs["synopsis"] = await self.entries.store_synopsis(built, table, None)
        entry = Entry(name="t", samples=True, sampled=True, lineage="0f", chunks=8, **blobs)
        await self.entries.write(entry, 0)
        self.draws = len(self.pool.served(calls.Draw))

    async def entry(self):
        return (await self.entries.require("t"))[0]

    async def drain(self, name):
        self.draining = asyncio.create_task(self.repair.hand_over(name))
        await asyncio.sleep(0)

    async def round(self):
        for worker in self.pool.workers.live.values():
            worker.stock = await worker.link.call(calls.TakeStock(), calls.Stock, WHILE_ALIVE)
        return await self.repair.repair(await self.entry())

    async def settle(self):
        """Returns the packs. Each is on one disk, with nothing else."""
        assert not [await self.round() for _ in range(4)][-1]
        packs = (await self.entries.load((await self.entry()).synopsis, Synopsis)).packs
        assert not await self.pool.sweep(packs)
        hosts = self.pool.hosts
        assert self.pool.files() == sorted(f"{p.holders[0]}/packs/{p.id}.pack" for p in packs)
        for pack in packs:
            assert len({bytes(hosts[n].packs.fetch_bytes(pack.id)) for n in pack.holders}) == 1
            assert len(self.pool.workers.live.keys() & pack.holders) >= 3
        assert len(self.pool.served(calls.Draw)) == self.draws
        return packs


@pytest.fixture
async def scene(pool, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(repair_loop, "GONE_SECONDS", 0.0)
    monkeypatch.setattr(upkeep, "GRACE_SECONDS", 0.0)
    await (scene := Scene(pool, tmp_path)).begin()
    for name in "de":
        await pool.start(name)
    return scene


def homes(packs):
    return Counter(pack.holders[0] for pack in packs)


async def test_new_workers_get_their_share(scene):
    packs = await scene.settle()
    assert {name for pack in packs for name in pack.holders} == set("abcde")


@pytest.mark.parametrize("step", [None, calls.Adopt, calls.Hold, calls.KeepPacks, calls.EndBuild])
async def test_a_drain_hands_over_all_though_a_target_dies_in_any_phase(scene, step):
    async def die_if_first(target):
        if not any(each.is_frozen for each in targets):
            await target.die()

    for target in (targets := [scene.pool.hosts[name] for name in "de"]):
        target.before[step] = lambda target=target: die_if_first(target)
    await scene.drain(fullest := max("abc", key=lambda n: len(scene.pool.hosts[n].packs.on_disk())))
    packs = await scene.settle()
    assert sum(target.is_frozen for target in targets) == bool(step)
    assert not any(fullest in pack.holders for pack in packs)
    assert (await scene.entry()).sampled


async def test_a_source_that_dies_loses_nothing(scene):
    source = scene.pool.hosts["a"]
    source.before[FetchShared] = source.die
    await scene.settle()
    assert source.is_frozen and (await scene.entry()).sampled


async def test_a_full_disk_is_passed_over(scene, monkeypatch):
    def require_room(folder, _):
        if folder.parent.name == "d":
            raise DiskFull("full")

    monkeypatch.setattr(sinks, "require_room", require_room)
    await scene.drain("a")
    assert homes(await scene.settle()).keys() == set("bce")


async def test_a_table_that_is_replaced_meanwhile_leaves_no_copy(scene):
    async def replace_table():
        entry, revision = await scene.entries.require("t")
        await scene.entries.write(replace(entry, lineage="1f"), revision)

    before = scene.pool.files()
    scene.pool.hosts["d"].before[calls.Hold] = replace_table
    with pytest.raises(NotFound):
        await scene.round()
    assert scene.pool.files() == before


async def test_a_build_keeps_the_packs_that_it_puts_on_a_replaced_disk(pool):  # noqa: F811
    before = await pool.build()
    name = before.packs[0].holders[0]
    await pool.hosts[name].die()
    shutil.rmtree(pool.folder / name)
    await pool.start(name)
    assert await pool.sweep(before.packs)
    pool.assert_sound(await pool.build(before))


def test_a_builds_commit_does_not_undo_a_repairs_moves():
    base = [pack_on(0, "a"), pack_on(1, "a"), pack_on(2, "a")]
    made = Synopsis(
        None, packs=[pack_on(0, "a"), pack_on(1, "c"), pack_on(2, "a"), pack_on(3, "a")]
    )
    stored = Synopsis(None, packs=[pack_on(0, "b"), pack_on(1, "b"), pack_on(2, "a")])
    packs = upkeep._with_moves(made, base, stored).packs
    assert [pack.holders[0] for pack in packs] == list("bcaa")


def test_a_file_that_cannot_be_read_delays_no_lost_pack(monkeypatch):
    clock, lack = SimpleNamespace(now=0.0), upkeep._Lack()
    monkeypatch.setattr(upkeep, "time", SimpleNamespace(monotonic=lambda: clock.now))
    builds = []
    for clock.now in range(1000):
        lack.note({upkeep.UNREAD} | ({"pack"} if 600 <= clock.now <= 615 else set()))
        if lack.due():
            builds.append(clock.now)
            lack.note_build(clock.now)
    assert builds == [15, 45, 105, 225, 465, 615]


def test_the_scarcest_pack_goes_first_and_no_pack_stays_on_one_host():
    sites = {name: Site(name[0]) for name in ("x1", "x2", "x3", "y1")}
    held = {"crowded": ("x1", "x2", "x3"), "sound": ("x1", "x2", "y1"), "scarce": ("gone", "x2")}
    packs = [Pack(id, "rank", 0, ChunkSet([0]), 1, 1, names) for id, names in held.items()]
    own = {name: {id for id in held if name in held[id]} for name in sites}
    stocks = {name: calls.Stock(1, ids, set(), ids, set(), set()) for name, ids in own.items()}
    moves = moves_for(packs, Pool(sites, stocks), 0.0)
    assert [(m.new.id, "y1" in m.new.holders) for m in moves] == [("scarce", 1), ("crowded", 1)]
