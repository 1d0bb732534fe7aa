"""Shards are copied again as workers come and go, whatever dies meanwhile."""

import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from foresum.coordinator.synopses import repair_loop, shard_moves
from foresum.coordinator.synopses.shard_repair import ShardRepair
from foresum.coordinator.tables.health import count_short_shards
from foresum.model.catalog.entry import Entry
from foresum.model.errors import DiskFull
from foresum.model.pieces import FetchBackground
from foresum.model.synopses.placement import Site
from foresum.model.synopses.synopsis import Synopsis
from foresum.pieces import sinks
from foresum.synopses.samples.calls import EndBuild, KeepPacks
from foresum.synopses.shards.building import calls
from simulation.repairs import play_repairs
from tests.samples import test_repair
from tests.sharding.test_on_workers import pool  # noqa: F401


class Scene(test_repair.Scene):
    """Shards are built on a, b, c and d."""

    async def begin(self):
        async def pinned():
            return self.pins

        self.pins, self.first, rig = set(), await self.pool.update(), self.pool.lab
        self.repair = ShardRepair(self.entries, None, self.pool.workers, lambda: True, pinned)
        self.bytes = {
            id: self.pool.copies("abcd", id)[0].read_bytes() for id in self.first.segments
        }
        blobs = {"table": await self.entries.store(rig.table)}
        blobs["synopsis"] = await self.entries.store_synopsis(rig.synopsis, rig.table, None)
        entry = Entry(name="t", samples=True, sampled=True, lineage="0f", chunks=4, **blobs)
        await self.entries.write(entry, 0)
        for host in self.pool.hosts.values():
            host.served.clear()

    async def shards(self):
        return (await self.entries.load((await self.entry()).synopsis, Synopsis)).shards

    def disks(self):
        return {host.name: host.packs.on_disk() for host in self.pool.up()}

    async def settle(self, copies_each=2):
        """Gives the shards that each worker holds. Each is on its holders, and nowhere else."""
        for _ in range(5):
            busy = await self.round()
            self.repair._failed.clear()
        shards = await self.shards()
        for id, (_, shard) in shards.segments.items():
            copies = self.pool.copies(self.pool.hosts, id)
            assert copies == self.pool.copies(shards.holders[shard], id)
            assert [path.read_bytes() for path in copies] == [self.bytes[id]] * copies_each
        assert not (
            busy or self.pool.served(calls.Deal) or count_short_shards(shards, self.disks())
        )
        return Counter(name for names in shards.holders for name in names)


@pytest.fixture
async def scene(pool, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(repair_loop, "GONE_SECONDS", 0.0)
    await (scene := Scene(pool, tmp_path)).begin()
    return scene


async def test_new_workers_get_their_share_and_a_running_job_keeps_its_holders(scene):
    scene.pins = {(await scene.entry()).synopsis}
    for name in "efgh":
        await scene.pool.start(name)
    for _ in range(3):
        await scene.round()
    assert len((await scene.shards()).held) == 8
    assert not count_short_shards(scene.first, scene.disks())
    scene.pins = set()
    assert len(set((await scene.settle()).values())) == 1


async def test_a_dead_worker_an_emptied_disk_and_a_lost_segment_are_made_good(scene):
    await scene.pool.hosts["a"].die()
    assert count_short_shards(scene.first, scene.disks()) == len(scene.first.held["a"])
    assert (await scene.settle()).keys() == set("bcd")
    await scene.pool.hosts["b"].die()
    shutil.rmtree(scene.pool.folder / "b")
    await scene.pool.start("b")
    await scene.settle()
    scene.pool.copies("bcd", min(scene.bytes))[0].unlink()
    assert (await scene.settle()).keys() == set("bcd")


@pytest.mark.parametrize(
    ("victim", "step"),
    [("e", calls.Copy), ("e", KeepPacks), ("e", EndBuild), ("a", FetchBackground)],
)
async def test_a_drain_hands_over_all_though_a_worker_dies_in_any_phase(scene, victim, step):
    await scene.pool.start("e")
    host = scene.pool.hosts[victim]
    host.before[step] = host.die
    for name in "ab":
        await scene.drain(name)
    assert (await scene.settle()).keys() == set("cde") - {victim} and host.is_frozen


async def test_a_table_with_three_copies_of_its_files_has_three_of_its_shards(scene):
    for copies in 3, 2:
        entry, revision = await scene.entries.require("t")
        await scene.entries.write(replace(entry, copies=copies), revision)
        await scene.settle(copies)


async def test_a_full_disk_is_passed_over(scene, monkeypatch):
    def require_room(folder, _):
        if folder.parent.name == "e":
            raise DiskFull("full")

    monkeypatch.setattr(sinks, "require_room", require_room)
    await scene.pool.start("e")
    await scene.drain("a")
    assert (await scene.settle()).keys() == set("bcd")


async def test_the_scarcest_shards_go_first_and_none_is_evened_out_before_them(scene):
    shards, leaving = scene.first, scene.first.holders[-1]
    sites = {name: Site(name, name in leaving) for name in "abcdefghijkl"}
    moves = shard_moves.moves_for(shards, sites, dict.fromkeys(sites, frozenset()) | scene.disks())
    batch = shard_moves.batch_of(moves)
    assert set(batch[0].old) == set(leaving) and batch[0].copies == 0
    assert {move.shard for move in batch} == {n for name in leaving for n in shards.held[name]}


def test_no_schedule_of_workers_that_come_and_go_leaves_a_shard_short():
    outcomes = [play_repairs(seed) for seed in [*range(40), 159, 672]]
    assert {each.seed: each.problem for each in outcomes if each.problem} == {}
    seen = sum((each.seen for each in outcomes), Counter())
    assert seen["a repair lost its race"] and seen["a full disk refused a copy"]
