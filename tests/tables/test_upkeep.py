"""Who builds a table's samples, with two coordinators on one ledger and builds held by hand."""

import asyncio
from math import inf

import pytest
from msgspec.structs import replace

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.catalog import throttle
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses import upkeep
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.coordinator.synopses.traffic import Traffic
from foresum.ledger import MemoryLedger
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import PURGE_CLEARED
from foresum.model.errors import QueryError, Unavailable
from foresum.model.plan import Aggregate
from foresum.model.synopses.rollup import WHOLE, Demand, Rollup
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import READER_EDITION
from foresum.model.tuning import RollupTuning
from foresum.synopses.rollups.layout import demand_key
from tests.tables.rig import add, write


class Scene:
    def __init__(self, folder):
        self.entries = Entries(MemoryLedger(), Blobs(LocalBlobStore(folder / "blobs"), [], None))
        workers = Workers()
        workers.live["w"] = None
        store = SynopsisStore(None, self.entries.ledger, {}, workers)
        self.first, self.second = (
            upkeep.Upkeep(self.entries, workers, Traffic(RollupTuning()), store) for _ in range(2)
        )
        self.views, self.wanted = {}, []
        self.builds: list[asyncio.Future[str]] = []

    async def build(self, workers, table, wanted, previous, conclude, whereabouts, **_):
        self.wanted.append(wanted)
        self.whereabouts = whereabouts
        self.builds.append(asyncio.get_running_loop().create_future())
        marks = [await asyncio.shield(self.builds[-1])] * len(table.chunks)
        summaries = table.summaries.append_column("id", [table.ids]).append_column("by", [marks])
        await conclude(Synopsis(summaries, views=self.views, chosen_at=int(table.sizes.sum())))

    async def publish(self, table) -> None:
        entry, revision = await self.entries.read("t")
        entry = entry or Entry(name="t", samples=True, lineage="one", edition=READER_EDITION)
        assert await self.entries.write(
            replace(entry, table=await self.entries.store(table), chunks=len(table.chunks)),
            revision,
        )

    async def look(self, who, until) -> Entry:
        while not until(entry := (await self.entries.all())[0]):
            await who.look_after([entry])
            await asyncio.sleep(0.01)
        return entry

    async def marks(self) -> list:
        (entry,) = await self.entries.all()
        return (await self.entries.load(entry.synopsis, Synopsis)).summaries["by"].to_pylist()


@pytest.fixture
async def scene(engine, tmp_path, monkeypatch):
    scene = Scene(tmp_path)
    monkeypatch.setattr(upkeep, "build_synopsis", scene.build)
    write(tmp_path / "t/0.parquet", {"x": [1]})
    scene.table = add(engine, tmp_path / "t")
    await scene.publish(scene.table)
    await scene.look(scene.first, until=lambda _: scene.builds)
    yield scene
    scene.first.stop()
    scene.second.stop()


async def test_a_build_under_way_is_left_alone(scene, monkeypatch):
    monkeypatch.setattr(upkeep, "STALE_SECONDS", 3600)
    for _ in range(10):
        await scene.second.look_after(await scene.entries.all())
        await asyncio.sleep(0.01)
    scene.builds[0].set_result("first")
    await scene.look(scene.second, until=lambda entry: entry.sampled)
    assert (len(scene.builds), await scene.marks()) == (1, ["first"])


async def test_a_build_learns_of_its_files_new_holders(scene):
    (chunk,) = scene.table.chunks
    await scene.publish(replace(scene.table, chunks=[replace(chunk, holders=("v", "w"))]))
    await scene.look(scene.first, until=lambda _: scene.whereabouts.holders([chunk]) == {"v", "w"})
    assert len(scene.builds) == 1


async def test_a_repair_leaves_a_newly_joined_id_to_the_next_review(scene):
    scene.builds[0].set_result("first")
    entry = await scene.look(scene.first, until=lambda entry: entry.sampled)
    traffic, key = scene.first._traffic, demand_key("t", scene.table.layout)
    traffic.note("job", 1.0, Demand(key, (), (), 1.0, (), joined=("x",)))
    scene.first._watches[entry.lineage].lack.note({"pack"}, since=-inf)
    await scene.look(scene.first, until=lambda _: scene.builds[1:])
    scene.builds[1].set_result("repair")
    traffic.insist(entry)
    await scene.look(scene.first, until=lambda _: scene.builds[2:])
    assert [(each.review, each.joined) for each in scene.wanted[1:]] == [
        (False, None),
        (True, ("x",)),
    ]


async def test_a_review_that_a_crowd_has_outdated_is_begun_again(scene, monkeypatch):
    def play(jobs):
        for job in jobs:
            scene.first._traffic.note(str(job), 1.0 + job, Demand(key, (), (), 1.0, ()))

    monkeypatch.setattr(upkeep, "BEAT_SECONDS", 0.001)
    monkeypatch.setattr(upkeep, "speeds", lambda _: {"w": 1.0})
    key = demand_key("t", scene.table.layout)
    scene.builds[0].set_result("first")
    await scene.look(scene.first, until=lambda entry: entry.sampled)
    play(range(40))
    await scene.look(scene.first, until=lambda _: scene.builds[1:])
    play(range(40, 600))
    await scene.look(scene.first, until=lambda _: scene.builds[2:])
    scene.builds[1].set_result("outdated")
    scene.builds[2].set_result("current")
    await scene.look(scene.first, until=lambda entry: entry.reviewed)
    assert [len(each.demands) for each in scene.wanted] == [0, 40, 600]
    assert await scene.marks() == ["current"]


@pytest.mark.parametrize(("only", "is_kept"), [(None, True), ("t.x <> 7", False)])
async def test_a_build_that_outlasts_a_purge_commits_no_sql_of_its_jobs(scene, only, is_kept):
    measure = Aggregate("avg", 't."x"', "BIGINT", "DOUBLE", only)
    scene.views = {"r": Rollup((), (), "", WHOLE, (measure,))}
    scene.first._traffic.cleared = await scene.entries.ledger.commit({}, {PURGE_CLEARED: b""})
    scene.builds[0].set_result("first")
    entry = await scene.look(scene.first, until=lambda entry: entry.sampled or scene.builds[1:])
    assert bool(entry.synopsis) == is_kept


async def test_a_claim_is_kept_alive_until_its_synopsis_is_committed(scene, monkeypatch):
    ledger, put, copied = scene.entries.ledger, scene.entries.blobs.put, asyncio.Event()

    async def slow_put(*blob):
        await copied.wait()
        return await put(*blob)

    monkeypatch.setattr(scene.entries.blobs, "put", slow_put)
    monkeypatch.setattr(upkeep, "BEAT_SECONDS", 0.001)
    scene.builds[0].set_result("first")
    for _ in range(10):
        seen = await ledger.revision()
        async with asyncio.timeout(30):
            while await ledger.revision() == seen:
                await asyncio.sleep(0.001)
    copied.set()
    await scene.look(scene.first, until=lambda entry: entry.sampled)
    assert (len(scene.builds), await scene.marks()) == (1, ["first"])


async def test_a_beat_that_times_out_but_takes_effect_does_not_fence_its_build(scene, monkeypatch):
    commit, doubted = scene.entries.ledger.commit, []

    async def doubtful_commit(*change):
        revision = await commit(*change)
        if not scene.builds[0].done():
            doubted.append(revision)
            raise Unavailable("timed out")
        return revision

    monkeypatch.setattr(scene.entries.ledger, "commit", doubtful_commit)
    monkeypatch.setattr(upkeep, "BEAT_SECONDS", 0.001)
    await scene.look(scene.first, until=lambda _: len(doubted) > 1)
    assert None not in doubted
    scene.builds[0].set_result("first")
    await scene.look(scene.first, until=lambda entry: entry.sampled)
    assert (len(scene.builds), await scene.marks()) == (1, ["first"])


async def test_a_stalled_build_is_taken_over_and_then_fenced(scene, monkeypatch):
    monkeypatch.setattr(upkeep, "STALE_SECONDS", 0)
    await scene.look(scene.second, until=lambda _: len(scene.builds) == 2)
    scene.builds[0].set_result("first")
    await asyncio.sleep(0.2)
    assert not (await scene.entries.all())[0].sampled
    scene.builds[1].set_result("second")
    await scene.look(scene.second, until=lambda entry: entry.sampled)
    assert await scene.marks() == ["second"]


async def test_a_build_that_a_refresh_overtook_is_kept_and_extended(scene, engine, tmp_path):
    write(tmp_path / "t/1.parquet", {"x": [2]})
    await scene.publish(add(engine, tmp_path / "t", scene.table))
    scene.builds[0].set_result("first")
    entry = await scene.look(scene.first, until=lambda _: len(scene.builds) == 2)
    assert (entry.sampled, await scene.marks()) == (False, ["first", None])


async def test_a_failed_build_says_why(scene):
    scene.builds[0].set_exception(QueryError("no memory"))
    entry = await scene.look(scene.first, until=lambda entry: entry.problem)
    assert (entry.sampled, entry.problem) == (False, "no memory")


async def test_a_build_that_cannot_go_on_says_why_and_is_tried_again(scene, monkeypatch):
    scene.builds[0].set_exception(Unavailable("the disks are full"))
    entry = await scene.look(scene.first, until=lambda _: len(scene.builds) == 2)
    assert (entry.delay, entry.problem) == ("the disks are full", None)
    monkeypatch.setattr(upkeep, "PATIENCE_SECONDS", 0)
    scene.builds[1].set_exception(Unavailable("the disks are full"))
    entry = await scene.look(scene.first, until=lambda _: len(scene.builds) == 3)
    assert entry.problem == "the disks are full"
    scene.builds[2].set_result("first")
    entry = await scene.look(scene.first, until=lambda entry: entry.sampled)
    assert (entry.delay, entry.problem) == (None, None)


@pytest.mark.parametrize("trouble", ["delay", "problem"])
async def test_a_failed_repair_that_is_no_longer_needed_leaves_no_trouble(
    scene, monkeypatch, trouble
):
    monkeypatch.setattr(upkeep, "GRACE_SECONDS", 0)
    scene.builds[0].set_result("first")
    await scene.look(scene.first, until=lambda entry: entry.sampled)
    entry, revision = await scene.entries.read("t")
    assert await scene.entries.write(replace(entry, **{trouble: "no worker"}), revision)
    async with asyncio.timeout(60):
        await scene.look(scene.second, until=lambda _: scene.builds[1:])
    scene.builds[1].set_result("second")
    await scene.look(scene.second, until=lambda entry: not getattr(entry, trouble))


async def test_a_blob_that_is_swept_before_its_entry_is_written_is_stored_again(tmp_path):
    entries = Entries(MemoryLedger(), Blobs(LocalBlobStore(tmp_path), [], None))
    blob = await entries.put(b"rows that a dropped table had too")
    await entries.blobs.remove(entries.blobs.local.condemn())
    assert await entries.write(Entry(name="t", lookup=blob), 0)
    assert entries.blobs.local.read(blob) == b"rows that a dropped table had too"


async def test_a_few_tables_are_built_at_once_and_an_awaited_one_first(scene, monkeypatch):
    async def look_until(count):
        while len(scene.builds) < count:
            await scene.first.look_after(await scene.entries.all())
            await asyncio.sleep(0.01)
        return {key.removeprefix(upkeep.CLAIMS) for key in await ledger.list(upkeep.CLAIMS)}

    for name in "BRIEF_SECONDS", "LONG_SECONDS":
        monkeypatch.setattr(throttle, name, inf)
    (first, _), ledger = await scene.entries.read("t"), scene.entries.ledger
    for name in (f"u{n}" for n in range(9)):
        assert await scene.entries.write(replace(first, name=name, lineage=name, version=1), 0)
    assert await look_until(upkeep.BUILDS) == {"one", "u0", "u1", "u2"}
    waiting = asyncio.create_task(scene.first.wait("u7"))
    await asyncio.sleep(0)
    while not scene.first._watches["u7"].awaited:
        await asyncio.sleep(0.01)
    scene.builds[0].set_result("first")
    assert await look_until(upkeep.BUILDS + 1) == {"u7", "u0", "u1", "u2"}
    waiting.cancel()
