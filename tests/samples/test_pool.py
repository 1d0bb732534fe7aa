"""Builds on a pool of workers, over real links, while workers fail."""

import asyncio
import errno
import shutil
import threading
from collections import Counter
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses import build_tasks, pack_holders
from foresum.coordinator.synopses import sampling as coordinator
from foresum.coordinator.synopses.whereabouts import Whereabouts
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.pieces import Fetched, FetchShared, FetchStaged, Lease, StagedRows
from foresum.scan.source import ChunkSource
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.samples import PackStore, calls, staging
from foresum.synopses.samples.layers import chunks_of
from foresum.wire import WHILE_ALIVE, Ping, dial, listen
from foresum.worker.builds import synopses as sampling
from foresum.worker.builds.registry import Builds
from foresum.worker.storage.packs import Holder
from foresum.worker.storage.pieces import WorkerPieces
from tests.durability.rig import until
from tests.samples.lab import SMALL, assert_whole, down_to


class Host:
    """A worker that serves only samples. `before[call]` is awaited ahead of each such call."""

    def __init__(self, name: str, folder: Path) -> None:
        self.name, self.folder, self.data = name, folder, folder
        self.source, self.packs = ChunkSource(folder), PackStore(folder / "packs")
        self.before, self.served, self.is_frozen, self.chore_cpu = {}, [], False, {}
        self._engine, self._turn, self._links = Engine(), asyncio.Lock(), set()

    async def start(self, workers: Workers) -> None:
        self.pieces = WorkerPieces(self.folder, lambda address: self.peer(address))
        plain = {**sampling.handlers(self), **self.pieces.handlers}
        handlers = {kind: self._serving(handle) for kind, handle in plain.items()}
        self._server = await listen("127.0.0.1:0", handlers, None)
        address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._joined = await self.peer(address)
        workers.join(self._joined, Hello(self.name, address, UNTHROTTLED))

    def _serving(self, handle):
        async def serve(link, call):
            self._links.add(link)
            self.served.append(call)
            if fault := self.before.get(type(call)):
                await fault()
            if self.is_frozen:
                await link.closed
                raise Unavailable("gone")
            result = handle(link, call)
            return await result if asyncio.iscoroutine(result) else result

        return serve

    async def freeze(self) -> None:
        self.is_frozen = True

    async def die(self) -> None:
        self.is_frozen = True
        self._server.close()
        for link in self._links:
            link.close()
        await self._joined.closed

    async def background(self, fn, *args, reads=0):
        async with self._turn:
            return await asyncio.to_thread(fn, self._engine, *args)

    async def peer(self, address):
        self._links.add(link := await dial(address, {}, None))
        return link


class Pool:
    def __init__(self, lab, folder: Path) -> None:
        self.lab, self.folder, self.workers, self.hosts = lab, folder, Workers(), {}

    async def start(self, name: str) -> None:
        self.hosts[name] = Host(name, self.folder / name)
        await self.hosts[name].start(self.workers)

    async def build(self, previous=None, table=None):
        table = table or self.lab.survey()
        return await coordinator.build_synopsis(
            self.workers, table, Wanted(1, rollups=False), previous, SMALL
        )

    async def sweep(self, packs):
        """With stocks that are up to date, and until its effects are over."""
        for worker in self.workers.live.values():
            worker.stock = await worker.link.call(calls.TakeStock(), calls.Stock, WHILE_ALIVE)
        missing = await pack_holders.sweep_packs(
            self.workers, lambda: asyncio.sleep(0, pack_holders.Holdings(packs))
        )
        for worker in self.workers.live.values():
            worker.stock = None
            await worker.link.call(calls.Hold([], {}, "waiting"), type(None), WHILE_ALIVE)
        return missing

    def up(self) -> list[Host]:
        return [host for host in self.hosts.values() if not host.is_frozen]

    def files(self) -> list[str]:
        paths = (path for host in self.up() for path in host.folder.rglob("*") if path.is_file())
        return sorted(str(path.relative_to(self.folder)) for path in paths)

    def served(self, kind: type) -> list:
        return [call for host in self.hosts.values() for call in host.served if type(call) is kind]

    def assert_sound(self, synopsis) -> None:
        """Each pack is on one disk, nothing else is on any, and it is the undisturbed sample."""
        assert self.files() == sorted(f"{p.holders[0]}/packs/{p.id}.pack" for p in synopsis.packs)
        alone = self.lab.build()
        assert synopsis.recipe == alone.recipe
        for pack, twin in zip(synopsis.packs, alone.packs, strict=True):
            data = self.hosts[pack.holders[0]].packs.fetch_bytes(pack.id)
            assert data == self.lab.store.fetch_bytes(twin.id)


@pytest.fixture
async def pool(lab, tmp_path, monkeypatch):
    for module in (build_tasks, coordinator):
        monkeypatch.setattr(module, "NO_WORKER_SECONDS", 0.3)
    lab.fill(8)
    pool = Pool(lab, tmp_path / "pool")
    for name in "abc":
        await pool.start(name)
    yield pool
    for host in pool.hosts.values():
        await host.die()


async def test_a_pool_builds_what_one_process_does_and_every_holder_is_warm(pool, monkeypatch):
    monkeypatch.setattr(
        pack_holders, "TIMEOUT", pack_holders.LATEST
    )  # a build leaves a slow holder behind
    synopsis = await pool.build()
    pool.assert_sound(synopsis)
    assert synopsis.summaries == pool.lab.build().summaries
    for pack in synopsis.packs:
        assert len(pack.holders) >= 2
        assert all(pack.id in pool.hosts[name].packs.met() for name in pack.holders)


@pytest.fixture
def waves(pool, monkeypatch):
    """Builds a table of 16 chunks, 3 at first."""
    pool.lab.table = None
    pool.lab.fill(16, rows=20_000)
    for name, value in ("QUIET_SECONDS", 0), ("WAVE_SECONDS", 0), ("WAVE_CHUNKS", 1):
        monkeypatch.setattr(coordinator, name, value)
    return partial(coordinator.build_synopsis, pool.workers, pool.lab.table, Wanted(1), sizes=SMALL)


async def test_a_long_build_stores_its_samples_before_it_reads_for_views(pool, waves, monkeypatch):
    monkeypatch.setattr(coordinator, "LONG_SECONDS", 0)
    shown = []
    last = await waves(None, commit=lambda synopsis: asyncio.sleep(0, shown.append(synopsis)))
    assert not next(each for each in shown if each.recipe == last.recipe).views
    assert last.has_rollups and last.recipe == pool.lab.build().recipe
    assert all(len(chunks_of(last.packs_of(name))) == 16 for name in last.views)


async def test_each_part_is_committed_when_it_exists_newest_chunks_first(pool, waves):
    async def commit(synopsis):
        for pack in synopsis.packs:
            assert pack.id in pool.hosts[pack.holders[0]].packs.on_disk()
        shown.append(synopsis)

    shown = []
    last = await waves(None, commit=commit)
    assert not shown[0].packs and shown[0].summaries["id"][15].is_valid
    assert shown[1].has_rollups and list(chunks_of(shown[1].packs)) == [13, 14, 15]
    *sampled, before_merging = (each for each in shown if each.recipe)
    assert before_merging.recipe == last.recipe
    assert len({len(chunks_of(down_to(each))) for each in sampled}) == 2
    for each in sampled:
        assert each.recipe.is_provisional
        assert_whole(each, list(chunks_of(down_to(each))))
    assert len(chunks_of(p for p in shown[-1].packs if p.part in last.views)) == 16
    assert last.recipe == pool.lab.build().recipe
    assert len(pool.served(calls.ReadChunk)) <= 16 + 4 + 2  # the pilot, and any late ones again


async def test_a_build_that_is_cut_short_keeps_what_it_committed_and_is_finished(
    pool, waves, monkeypatch
):
    monkeypatch.setattr(build_tasks, "MOST_COPIES", 1)  # a read that is only late is sent twice

    async def commit(synopsis):
        shown.append(synopsis)
        if synopsis.recipe:
            raise Unavailable("the coordinator has gone")

    shown = []
    with pytest.raises(Unavailable):
        await waves(None, commit=commit)
    assert not await pool.sweep(shown[-1].packs)
    read = {call.chunk.id for call in pool.served(calls.ReadChunk) if call.reading.views}
    last = await waves(shown[-1])
    again = Counter(call.chunk.id for call in pool.served(calls.ReadChunk) if call.reading.views)
    assert [again[chunk] for chunk in read] == [1, 1, 1]
    assert last.recipe == pool.lab.build().recipe
    assert_whole(last, list(range(16)))


async def test_a_pass_for_views_alone_is_billed_for_their_columns(pool, monkeypatch):
    async def background(host, function, *args, reads=0):
        if function is sampling._read:
            billed.append(reads)
        return await real(host, function, *args)

    table, billed, real = pool.lab.fill(8, rows=20_000), [], Host.background
    before = await pool.build()
    monkeypatch.setattr(Host, "background", background)
    wanted = Wanted(1, review=True)
    after = await coordinator.build_synopsis(pool.workers, table, wanted, before, SMALL)
    assert after.has_rollups and len(billed) >= 8
    assert 0 < max(billed) < 0.7 * table.chunks[0].size


async def test_rows_are_taken_a_few_chunks_at_a_time(pool, monkeypatch):
    monkeypatch.setattr(staging, "FILES_AT_ONCE", 1)
    pool.assert_sound(synopsis := await pool.build())
    assert max(len(call.select.chunks) for call in pool.served(FetchStaged)) > 1
    assert len(pool.served(FetchStaged)) >= sum(len(pack.chunks) for pack in synopsis.packs)


@pytest.mark.parametrize(
    "step",
    [calls.ReadChunk, calls.TryOut, calls.Draw, FetchStaged, calls.WritePack, calls.TakeStock],
)
async def test_a_worker_dies_at_each_step(pool, step):
    pool.hosts["a"].before[step] = pool.hosts["a"].die
    pool.assert_sound(await pool.build())
    assert pool.hosts["a"].is_frozen


@pytest.mark.parametrize("step", [calls.ReadChunk, calls.Draw, calls.WritePack])
async def test_a_paused_worker_is_worked_around(pool, step, monkeypatch):
    monkeypatch.setattr(sampling, "ROWS_TIMEOUT", 2.0)
    monkeypatch.setattr(pack_holders, "TIMEOUT", 1.0)
    pool.hosts["a"].before[step] = pool.hosts["a"].freeze
    pool.assert_sound(await pool.build())
    assert pool.hosts["a"].is_frozen


@pytest.mark.parametrize("can_stage", [True, False])
async def test_a_worker_with_a_full_disk_gets_nothing_to_store(pool, can_stage):
    def save(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    pool.hosts["a"].packs.save = save
    if not can_stage:
        (pool.folder / "a" / "staging").symlink_to(pool.folder / "nowhere")
    synopsis = await pool.build()
    pool.assert_sound(synopsis)
    assert "a" not in {pack.holders[0] for pack in synopsis.packs}


async def test_with_no_workers_the_build_is_to_be_retried(pool):
    for host in pool.up():
        await host.die()
    with pytest.raises(Unavailable):
        await pool.build()


async def test_a_cancelled_build_leaves_nothing(pool):
    async def cancel():
        build.cancel()

    pool.hosts["b"].before[calls.TakeStock] = cancel
    build = asyncio.create_task(pool.build())
    with pytest.raises(asyncio.CancelledError):
        await build
    assert pool.files() == []


@pytest.fixture
async def drawing(pool):
    """A link to a worker, and a draw for it, of a build that is not under way."""
    await pool.build()
    return pool.workers.live["a"].link, replace(pool.served(calls.Draw)[0], build="again")


@pytest.mark.parametrize("has_begun", [False, True])
async def test_a_draw_that_outlives_its_build_is_no_bug(pool, drawing, monkeypatch, has_begun):
    (link, call), before = drawing, pool.files()
    loop, real_draw, background = asyncio.get_running_loop(), sampling.draw_chunk, Host.background
    draws, errors = [], []

    def end():
        return link.call(calls.EndBuild(call.build), type(None), WHILE_ALIVE)

    def draw(*what):
        draws.append(asyncio.run_coroutine_threadsafe(end(), loop).result())
        return real_draw(*what)

    async def step(*chore, reads):
        if not has_begun:
            await end()
        try:
            return await background(*chore)
        except Exception as error:
            errors.append(type(error))  # a real worker logs all but the product's own
            raise

    monkeypatch.setattr(sampling, "draw_chunk", draw)
    monkeypatch.setattr(Host, "background", step)
    with pytest.raises(Unavailable):
        await link.call(call, list[float], WHILE_ALIVE)
    assert (errors, len(draws), pool.files()) == ([Unavailable], has_begun, before)


async def test_clearing_up_after_a_lost_link_spares_the_rows_drawn_since(drawing, monkeypatch):
    (link, call), rmtree = drawing, shutil.rmtree
    is_drawn = threading.Event()

    def slow_rmtree(*folder, **options):
        is_drawn.wait()
        rmtree(*folder, **options)

    await link.call(call, list[float], WHILE_ALIVE)
    monkeypatch.setattr(shutil, "rmtree", slow_rmtree)
    ended = link.begin_call(calls.EndBuild(call.build), type(None))
    await link.call(Ping(), type(None), WHILE_ALIVE)
    try:
        await link.call(call, list[float], WHILE_ALIVE)
    finally:
        is_drawn.set()
    await ended
    take = StagedRows(ChunkSet([call.chunk.id]), "rank", 0, (0, 1))
    assert (
        await link.call(
            FetchStaged(Lease("build", call.build), ["rank"], take), Fetched, WHILE_ALIVE
        )
    ).data


async def test_chunks_are_read_by_their_holders_and_an_absent_ones_are_sampled_later(pool):
    table = pool.lab.survey()
    holders = ["a", "b", "c", "a", "b", "c", "a", "d"]
    chunks = [replace(c, holders=(h,)) for c, h in zip(table.chunks, holders, strict=True)]
    table = replace(table, chunks=chunks)
    partial = await pool.build(table=table)
    assert_whole(partial, list(range(7)))
    assert partial.summaries["id"].to_pylist() == [*range(7), None]
    assert {call.chunk.id for call in pool.hosts["b"].served if type(call) is calls.Draw} == {1, 4}
    await pool.start("d")
    whole = await pool.build(partial, table)
    assert_whole(whole, list(range(8)))
    assert whole.recipe == partial.recipe


async def test_replicas_that_are_made_during_a_build_relieve_a_stuck_holder(pool, monkeypatch):
    def held_by(*names):
        return replace(table, chunks=[replace(chunk, holders=names) for chunk in table.chunks])

    async def stick():
        whereabouts.newest = held_by("a", "b")
        await asyncio.Event().wait()

    monkeypatch.setattr(build_tasks, "LOCATING_SECONDS", 0)
    table, whereabouts = pool.lab.survey(), Whereabouts()
    pool.hosts["a"].before[calls.ReadChunk] = stick
    work = coordinator.build_synopsis(
        pool.workers, held_by("a"), Wanted(1, rollups=False), None, SMALL, whereabouts=whereabouts
    )
    assert_whole(await asyncio.wait_for(work, 60), list(range(8)))
    asked = [call.chunk for call in pool.hosts["b"].served if type(call) is calls.ReadChunk]
    assert {chunk.holders for chunk in asked} == {("a", "b")}


async def test_a_corrupt_chunk_is_left_without_samples(pool):
    table = pool.lab.survey()
    Path(table.chunks[2].path).write_bytes(b"not parquet")
    assert_whole(await pool.build(table=table), [0, 1, 3, 4, 5, 6, 7])


async def test_a_dead_holders_packs_come_from_memory_and_its_old_copies_go_when_it_returns(pool):
    before = await pool.build()
    draws = len(pool.served(calls.Draw))
    await pool.hosts["a"].die()
    assert await pool.sweep(before.packs) == {p.id for p in before.packs if p.holders[0] == "a"}
    after = await pool.build(before)
    assert len(pool.served(calls.Draw)) == draws
    await pool.start("a")
    assert await pool.sweep(after.packs) == set()
    pool.assert_sound(after)


async def test_after_a_restart_a_corrupt_pack_and_an_empty_disk_are_made_good(pool):
    before = await pool.build()
    for host in pool.up():
        await host.die()
    corrupt = next(pack for pack in down_to(before) if pack.holders[0] != "a")
    (pool.folder / corrupt.holders[0] / "packs" / f"{corrupt.id}.pack").write_bytes(b"torn")
    shutil.rmtree(pool.folder / "a")
    for name in "abc":
        await pool.start(name)
    await pool.sweep(before.packs)
    lost = {corrupt.id} | {pack.id for pack in before.packs if pack.holders[0] == "a"}
    assert await pool.sweep(before.packs) == lost
    pool.assert_sound(await pool.build(before))


async def test_a_refresh_merges_packs_and_a_sweep_removes_the_old_ones(pool):
    before = await pool.build()
    (pool.lab.data / "000.parquet").unlink()
    pool.lab.write(8)
    after = await pool.build(before)
    assert_whole(after, list(range(1, 9)))
    await pool.sweep(after.packs)
    assert pool.files() == sorted(f"{p.holders[0]}/packs/{p.id}.pack" for p in after.packs)
    await pool.sweep([])
    assert pool.files() == []
    assert not any(host.packs.met() for host in pool.up())


async def test_packs_are_safe_from_a_sweep_until_they_are_committed_and_no_longer(pool):
    async def commit(synopsis):
        await pool.sweep([])
        worker = pool.workers.live[synopsis.packs[0].holders[0]]
        late.append(
            (worker.link, await worker.link.call(calls.TakeStock(), calls.Stock, WHILE_ALIVE))
        )

    late, wanted = [], Wanted(1, rollups=False)
    synopsis = await coordinator.build_synopsis(
        pool.workers, pool.lab.survey(), wanted, None, SMALL, conclude=commit
    )
    for link, stock in late:
        await link.call(calls.Remove(stock.on_disk, stock.version), type(None), WHILE_ALIVE)
    pool.assert_sound(synopsis)
    await pool.sweep([])
    assert pool.files() == []


async def test_a_pool_at_rest_is_asked_nothing_and_a_change_is_heard_of(pool):
    pack = (await pool.build()).packs[0]
    worker = pool.workers.live[pack.holders[0]]
    following = asyncio.create_task(pack_holders.follow_stock(pool.workers, worker))
    await until(lambda: worker.stock and not worker.stock.fresh)
    await asyncio.sleep(0.1)
    asked = len(pool.served(calls.TakeStock))
    await asyncio.sleep(1)
    assert len(pool.served(calls.TakeStock)) == asked
    pool.hosts[pack.holders[0]].packs.remove(pack.id)
    await until(lambda: pack.id not in worker.stock.on_disk)
    following.cancel()


@pytest.mark.parametrize("dead", [None, "1"])
async def test_a_pack_spreads_with_no_holder_serving_more_than_a_few(pool, dead, monkeypatch):
    monkeypatch.setattr(pack_holders, "TIMEOUT", None)  # so that every reply is awaited
    pack = (await pool.build()).packs[0]
    names = [str(number) for number in range(1, 20)]
    for name in names:
        await pool.start(name)
    for host in pool.hosts.values():
        host.served.clear()
    if dead:
        await pool.hosts[dead].die()
    pack = replace(pack, holders=(pack.holders[0], *names))
    holds = pack_holders.holds_for(
        pool.workers, [(name, pack) for name in reversed(names)], "waiting"
    )
    await pack_holders.ask_all(pool.workers, holds, type(None))
    assert all(pool.hosts[name].packs.has(pack.id) for name in names if name != dead)
    served = [[type(c) for c in host.served].count(FetchShared) for host in pool.hosts.values()]
    assert (sum(served), max(served)) == ((18, 5) if dead else (19, 3))


async def test_a_call_that_waits_its_turn_is_named_and_not_given_up(pool, monkeypatch):
    monkeypatch.setattr(build_tasks, "DELAY_SECONDS", 0.2)
    table, turn, troubles = pool.lab.survey(), asyncio.Event(), coordinator.Troubles()
    table = replace(table, chunks=[replace(chunk, holders=("a",)) for chunk in table.chunks])
    pool.hosts["a"].before[calls.ReadChunk] = turn.wait
    build = asyncio.create_task(
        coordinator.build_synopsis(pool.workers, table, Wanted(1), None, SMALL, troubles=troubles)
    )
    await until(lambda: troubles.delay)
    assert troubles.delay.startswith(f"a has not finished reading {pool.lab.data}")
    turn.set()
    assert_whole(await build, list(range(8)))
    assert troubles.delay is None


@pytest.mark.parametrize("fault", [None, "a bad file", calls.DrawBundle, FetchStaged])
async def test_many_small_files_are_built_in_bundles(pool, fault):
    pool.lab.table = None
    table = pool.lab.fill(100, rows=400)
    if fault == "a bad file":
        Path(table.chunks[99].path).write_bytes(b"not parquet")
    elif fault:
        pool.hosts["a"].before[fault] = pool.hosts["a"].die
    synopsis = await pool.build(table=table)
    if fault == "a bad file":
        assert_whole(synopsis, list(range(99)))
    else:
        pool.assert_sound(synopsis)
        assert len(pool.served(calls.ReadBundle)) < 20 and not pool.served(calls.ReadChunk)


async def test_a_late_duplicate_does_not_cost_a_copy_that_was_kept(tmp_path):
    (host := Host("a", tmp_path)).pieces = WorkerPieces(tmp_path, None)
    builds, link = Builds(host, Holder(host)), Mock(closed=asyncio.Future())
    with builds.adding("b", builds.join(link, "b"), "p"):
        host.packs.path("p").write_bytes(b"a copy")
        builds.keep(link, calls.KeepPacks("b", ["p"]))
    await builds.end(link, calls.EndBuild("b"))
    assert host.packs.path("p").exists()
