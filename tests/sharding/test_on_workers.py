"""Shards are built on a pool of workers, over real links, while workers fail."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from foresum.coordinator.synopses import build_tasks, pack_holders, sampling, shard_exchange, upkeep
from foresum.coordinator.synopses.sharding import PoolShards
from foresum.model.errors import DiskFull, OutOfMemory
from foresum.model.pieces import FetchBackground
from foresum.model.synopses.rollup import WHOLE, Rollup
from foresum.model.synopses.shards import ShardedRollup
from foresum.synopses.samples.calls import ReadChunk, Stock, TakeStock
from foresum.synopses.samples.layers import chunks_of
from foresum.synopses.shards import segments
from foresum.synopses.shards.building import calls, choosing, dealer, spans, writer
from foresum.synopses.shards.rollups import upkeep as sharded
from foresum.synopses.shards.rollups.layout import columns_for
from foresum.wire import WHILE_ALIVE
from foresum.worker.builds.registry import Builds
from tests.samples import test_pool
from tests.samples.lab import SMALL
from tests.sharding.rig import ROWS, VISITS, Rig, job, wanted


class Pool(test_pool.Pool):
    async def update(self, jobs=None, commit=None, **tuning):
        rig, old = self.lab, self.lab.refresh()
        rig.synopsis = await sampling.build_synopsis(
            self.workers, rig.table, wanted(jobs, **tuning), old, SMALL, commit
        )
        if shards := rig.synopsis.shards:
            rig.assert_dealt(shards, lambda shard, id: self.copies(shards.holders[shard], id))
        assert not [file for file in self.files() if "/packs/" not in file]
        return shards

    def copies(self, names, id):
        paths = [host.packs.path(id) for host in self.up() if host.name in names]
        return [path for path in paths if path.exists()]


@pytest.fixture
async def pool(tmp_path, monkeypatch):
    for module in (build_tasks, sampling):
        monkeypatch.setattr(module, "NO_WORKER_SECONDS", 0.3)
    monkeypatch.setattr("foresum.worker.builds.sharding.FETCH_TRIES", 1)
    monkeypatch.setattr("foresum.worker.builds.sharding.SILENT_SECONDS", 3.0)
    monkeypatch.setattr(shard_exchange, "PARCEL_ROWS", ROWS)
    pool = Pool(Rig(tmp_path, 4), tmp_path / "pool")
    for name in "abcd":
        await pool.start(name)
    yield pool
    for host in pool.hosts.values():
        await host.die()


async def test_each_segment_is_written_once_and_fetched_by_its_other_holder(pool):
    shards = await pool.update()
    for id, (_, shard) in shards.segments.items():
        first, second = pool.copies("abcd", id)
        assert [first, second] == pool.copies(shards.holders[shard], id)
        assert first.read_bytes() == second.read_bytes()
    assert pool.served(calls.Copy) and shards.chunks == pool.lab.table.everything


@pytest.mark.parametrize(
    "step", [calls.Deal, calls.Relay, FetchBackground, calls.Write, calls.Copy]
)
async def test_a_worker_may_die_at_any_step(pool, step):
    async def die_if_first(host):
        if len(pool.up()) == 4:
            await host.die()

    for host in pool.hosts.values():
        host.before[step] = lambda host=host: die_if_first(host)
    assert (await pool.update(most_direct=1)).chunks == pool.lab.table.everything
    assert len(pool.up()) == 3


async def test_spans_are_dealt_together_though_a_worker_dies(pool, monkeypatch):
    pool.hosts["a"].before[calls.Write] = pool.hosts["a"].die
    monkeypatch.setattr(spans, "SEGMENT_ROWS", ROWS // 8)
    assert [len(span.chunks) for span in (await pool.update()).spans] == [1] * 4
    assert len(pool.up()) == 3


@pytest.mark.parametrize("fault", [None, "views", "worker"])
async def test_a_long_build_derives_its_views_as_it_deals(pool, monkeypatch, fault):
    def failing(*args, real=dealer.Views):
        if args[-1]:
            raise OutOfMemory("no room for views")
        return real(*args)

    monkeypatch.setattr(sampling, "LONG_SECONDS", 0)
    if fault == "views":
        monkeypatch.setattr(dealer, "Views", failing)
    elif fault == "worker":
        pool.hosts["a"].before[calls.Write] = pool.hosts["a"].die
    shards = await pool.update(commit=lambda _: asyncio.sleep(0), budget=10)
    built, everything = pool.lab.synopsis, pool.lab.table.everything
    assert built.has_rollups and shards.chunks == everything
    assert all(chunks_of(built.packs_of(name)) == everything for name in built.views)
    if fault != "worker":
        assert any(call.reading.views for call in pool.served(ReadChunk)) == bool(fault)


async def test_a_long_review_builds_views_while_it_sorts_the_shards(pool, monkeypatch):
    before, jobs = await pool.update(), [job("price", filters=["shop_id"])] * 60
    monkeypatch.setattr(sampling, "LONG_SECONDS", 0)
    after = await pool.update(jobs, lambda _: asyncio.sleep(0), budget=10)
    assert (built := pool.lab.synopsis).has_rollups and after.spans[0].order != before.spans[
        0
    ].order
    assert all(chunks_of(built.packs_of(name)) == after.chunks for name in built.views)


async def test_writers_in_a_large_pool_ask_only_relays(pool):
    await pool.update(most_direct=1)
    relayed, written = (
        {id for call in pool.served(kind) for ids in call.sources.parcels.values() for id in ids}
        for kind in (calls.Relay, calls.Write)
    )
    assert relayed and written.isdisjoint(relayed)
    assert all(len(call.sources.parcels) <= 2 for call in pool.served(calls.Write))


@pytest.mark.parametrize("step", [calls.Relay, calls.Write])
async def test_writers_still_ask_only_relays_once_a_dealer_is_lost(pool, step):
    async def lose_a_dealer():
        if len(pool.up()) == 4:
            dealers = (h for h in pool.up() if any(type(c) is calls.Deal for c in h.served))
            await next(dealers).die()
        while len(pool.workers.live) == 4:
            await asyncio.sleep(0.01)

    for host in pool.hosts.values():
        host.before[step] = lose_a_dealer
    assert (await pool.update(most_direct=1)).chunks == pool.lab.table.everything
    relayed, written = (
        {id for call in pool.served(kind) for ids in call.sources.parcels.values() for id in ids}
        for kind in (calls.Relay, calls.Write)
    )
    assert len(pool.up()) == 3 and relayed and written.isdisjoint(relayed)


@pytest.mark.parametrize("step", [None, calls.Relay, calls.Write])
async def test_a_rollup_is_added_up_in_parts_by_way_of_relays(pool, monkeypatch, step):
    async def lose_a_worker():
        if len(pool.up()) == 4 and any(call.rollup for call in pool.served(calls.Deal)):
            await pool.up()[0].die()

    keys = tuple(c for c in pool.lab.table.layout.columns if c.name in ("shop_id", "colour"))
    rollup = Rollup(keys, (), "", WHOLE, ())
    chosen = ShardedRollup("r", rollup, columns_for(rollup, {}), dealt=0.05, kept=0.05)
    monkeypatch.setattr(PoolShards, "choose_rollups", lambda *_: [chosen])
    monkeypatch.setattr(sharded, "DEALT_ROWS", 120)
    monkeypatch.setattr(sharded, "PART_ROWS", 40)
    for host in pool.hosts.values() if step else ():
        host.before[step] = lose_a_worker
    jobs = [replace(job("price"), left=(("", WHOLE, 0.0),))]
    shards = await pool.update(jobs, most_direct=1, sharded_budget=90, sharded_payback=0)
    found, (stored,) = Counter(), shards.rollups
    for span in stored.spans:
        assert span.fan > 1 and 1 < len(span.homes[0]) < shards.sharding.count
        for shard in span.shards_of(shards.sharding):
            path, *_ = pool.copies(
                shards.holders[shard], shards.sharding.segment_id(span.name, shard)
            )
            for row in segments.read(pool.lab.engine, path, span.columns).to_pylist():
                found[row["shop_id"], row["colour"]] += row["_state _rows"]
    truth = pool.lab.over_table("SELECT shop_id, colour, count(*) FROM s GROUP BY ALL")
    assert found == {(shop, colour): count for shop, colour, count in truth}
    assert len(pool.up()) == (3 if step else 4)


async def test_only_the_shards_that_lost_both_copies_are_dealt_again(pool):
    before = await pool.update()
    for name in (dead := set(before.holders[0])):
        await pool.hosts[name].die()
    for host in pool.hosts.values():
        host.served.clear()
    after = await pool.update()
    lost = {shard for shard, names in enumerate(before.holders) if set(names) == dead}
    assert {shard for call in pool.served(calls.Write) for shard in call.shards} == lost
    assert after.spans == before.spans


async def test_a_build_that_is_cut_off_has_published_the_newest_span_and_is_resumed(
    pool, monkeypatch
):
    async def commit(synopsis):
        pool.lab.synopsis = synopsis
        if synopsis.shards:
            raise ConnectionError

    monkeypatch.setattr(spans, "SEGMENT_ROWS", 2 * ROWS // 8)
    with pytest.raises(ConnectionError):
        await pool.update(commit=commit)
    (newest,) = pool.lab.synopsis.shards.spans
    assert newest.chunks.max() == pool.lab.table.everything.max()
    assert (await pool.update()).spans[1] == newest


async def test_jobs_keep_the_old_generation_until_the_new_one_is_whole(pool, monkeypatch):
    before, seen = await pool.update(), []
    monkeypatch.setattr(spans, "SEGMENT_ROWS", 2 * ROWS // 8)
    pages = [job("page", counts="page")] * 30
    after = await pool.update(pages, lambda synopsis: asyncio.sleep(0, seen.append(synopsis)))
    halfway = next(synopsis for synopsis in seen if synopsis.next_shards)
    assert halfway.shards == before and halfway.next_shards.sharding == after.sharding
    assert all(synopsis.shards.chunks == before.chunks for synopsis in seen)


async def test_a_merge_gets_round_a_damaged_copy_and_the_sweep_takes_the_old_segments(pool):
    before = await pool.update()
    for id, (_, shard) in before.segments.items():
        pool.copies(before.holders[shard], id)[shard % 2].write_bytes(b"torn")
    after = await pool.update([job("price", filters=["shop_id"])] * 60)
    stocks = {
        n: await w.link.call(TakeStock(), Stock, WHILE_ALIVE) for n, w in pool.workers.live.items()
    }
    removals, _ = pack_holders.mismatches(stocks, pack_holders.Holdings.of([pool.lab.synopsis]))
    removed = set().union(*(each.ids for each in removals.values()))
    assert removed >= before.segments.keys() and removed.isdisjoint(after.segments)


@pytest.mark.parametrize("full", ["abc", "abcd"])
async def test_full_disks_cost_only_shards(pool, monkeypatch, full):
    def require_spare(folder, size):
        if folder.name in full:
            raise DiskFull("no room")

    monkeypatch.setattr(writer, "require_spare", require_spare)
    assert bool(await pool.update()) == (full != "abcd")
    assert pool.lab.synopsis.recipe


async def test_a_later_span_goes_round_holders_that_have_filled(pool, monkeypatch):
    def require_spare(folder, size):
        if folder.name in full:
            raise DiskFull("no room")

    full = (await pool.update()).holders[0]
    monkeypatch.setattr(writer, "require_spare", require_spare)
    pool.lab.write(1000, VISITS, 20_000)
    after = await pool.update()
    assert after.chunks == pool.lab.table.everything
    assert len(set(after.holders[0]) - set(full)) == 1 == len(set(after.holders[0]) & set(full))


async def test_many_small_files_are_dealt_in_bundles(pool):
    for number in range(70):
        pool.lab.write(1000 + number, VISITS, 20)
    assert (await pool.update()).chunks == pool.lab.table.everything
    assert any(call.is_bundle for call in pool.served(calls.Deal))


def test_a_commit_keeps_the_holders_that_a_repair_has_changed(tmp_path):
    def held_by(*holders):
        return replace(rig.synopsis, shards=replace(rig.synopsis.shards, holders=holders))

    (rig := Rig(tmp_path, 1)).update()
    made, base, stored = held_by("ab", "xy"), held_by("ab", "cd"), held_by("ae", "cf")
    assert upkeep._with_shard_moves(made, base.generations, stored).shards.holders == ("ae", "xy")


@pytest.mark.parametrize("fails", [False, True])
async def test_the_deep_sample_for_heavy_keys_is_fetched_or_done_without(pool, monkeypatch, fails):
    def resurveyed(*args, real=choosing._resurveyed):
        tries.append(args)
        if fails:
            raise OutOfMemory("the sample is too large")
        return real(*args)

    tries = []
    monkeypatch.setattr(choosing, "_resurveyed", resurveyed)
    monkeypatch.setattr("foresum.synopses.shards.building.upkeep.SAMPLE_ROWS", 800)
    monkeypatch.setattr("foresum.synopses.shards.building.upkeep.DEEP_SHARE", 1)
    shards = await pool.update([job("user_id", counts="user_id")])
    assert tries and shards.sharding.heavy


async def test_a_builds_copies_give_way_and_a_repairs_do_not(pool, monkeypatch):
    async def give_way(_):
        yielding.add(asyncio.current_task())

    async def note_copy():
        copying.add(asyncio.current_task())

    yielding, copying = set(), set()
    monkeypatch.setattr(Builds, "give_way", give_way)
    for host in pool.hosts.values():
        host.before[calls.Copy] = note_copy
    shards = await pool.update()
    assert copying & yielding
    yielding.clear()
    id, (_, shard) = next(iter(shards.segments.items()))
    holders = pack_holders.addresses(pool.workers, shards.holders[shard])
    other = pool.workers.live[min(pool.hosts.keys() - holders.keys())]
    assert await other.link.call(calls.Copy("repair", {id: holders}, 1), list[str], 60) == [id]
    assert not yielding
