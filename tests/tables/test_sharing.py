"""Versions of a table share what has not changed, on disk and in memory, and lose nothing by it."""

import asyncio
import pickle
import random
from pathlib import Path

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.blobs.versions import Versions
from foresum.coordinator import retention
from foresum.executors.known import Known
from foresum.executors.messages import Received, channel
from foresum.ledger import MemoryLedger
from foresum.model.catalog import versions
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet
from foresum.model.config import Limits
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Chunk, Column, Layout, Table
from foresum.tables import SHARED, Survey, amending, inspect, list_files
from tests.durability.rig import Node
from tests.tables.rig import add, write

LAYOUT = Layout("parquet", (Column("x", "BIGINT"),))


def table_of(ids):
    chunks = [Chunk(id, f"/logs/{id}", str(id), 1, (), (id,)) for id in ids]
    rows = [random.Random(id).getrandbits(60) for id in ids]
    return Table("t", LAYOUT, chunks, pa.table({"rows": rows}), next_id=max(ids) + 1)


@pytest.fixture
async def node(tmp_path):
    yield (node := Node(MemoryLedger(), tmp_path, Limits()))
    node.crash()


async def commit(node, table, synopsis=None):
    """Gives the entry, and the bytes that it added to the disk."""
    before, (old, revision) = node.blobs.local.sizes(), await node.entries.read("t")
    old = old or Entry(name="t")
    entry = replace(old, table=await node.entries.store(table, old.table))
    if synopsis:
        stored = await node.entries.store_synopsis(synopsis, table, old.synopsis)
        entry = replace(entry, synopsis=stored)
    assert await node.entries.write(entry, revision)
    return entry, sum(size for id, size in node.blobs.local.sizes().items() if id not in before)


async def test_a_new_file_adds_little_to_the_disk_and_to_an_executor(node):
    first, whole = await commit(node, table_of(range(10_000)))
    second, added = await commit(node, table_of(range(10_001)))
    assert added < whole / 20
    planner, executor = Versions(node.blobs.get), Known()
    tables = [await planner.load(entry.table, Table) for entry in (first, second)]
    sent = [executor.compose(table, versions.reusable(table), ()).size for table in tables]
    assert sent[1] < sent[0] / 50
    assert pickle.loads(pickle.dumps(tables[1])) == tables[1] == table_of(range(10_001))


async def test_a_table_over_an_executors_budget_is_kept_until_a_version_replaces_it(node):
    planner, executor = Versions(node.blobs.get), Known(most_bytes=1000)
    entry, _ = await commit(node, table_of(range(1000)))
    table, sent = await planner.load(entry.table, Table), []
    for _ in range(3):
        sent.append(executor.compose(table, versions.reusable(table), ()).size)
        executor.compose("a finish, which names no table", (), ())
    assert max(sent[1:]) < sent[0] / 50

    old = set(map(id, [table, *versions.pieces_of(table)]))
    entry, _ = await commit(node, table_of(range(5000, 5010)))  # as after a purge
    table = await planner.load(entry.table, Table)
    await asyncio.sleep(0.1)
    ours, theirs = channel()
    with ours, theirs:
        executor.compose("a call that brings nothing", (), ()).send(ours)
        assert old <= set(Received(theirs).load().forget)


async def test_random_versions_are_read_back_whole_after_every_sweep(node, monkeypatch):
    monkeypatch.setattr(versions, "SEGMENT_IDS", 4)
    monkeypatch.setattr(retention, "FENCE_SECONDS", 0)
    dice, ids, next_id, packs = random.Random(1), [], 0, []
    for turn in range(40):
        fresh = range(next_id, next_id := next_id + dice.choice([1, 1, 3, 150]))
        ids = [id for id in ids[dice.choice([0, 0, 0, 90]) :] if dice.random() > 0.01] + [*fresh]
        packs = [pack for pack in packs if dice.random() > 0.1]
        packs.append(
            Pack(f"p{turn:02}", "rank", 0, ChunkSet([dice.choice(ids), ids[-1]]), 1, 1, ())
        )
        table = table_of(ids)
        marks = pa.array([turn if id % 50 == turn else 0 for id in ids])
        synopsis = Synopsis(table.summaries.append_column("mark", marks), packs=packs)
        entry, _ = await commit(node, table, synopsis)
        await node.store.mirror.sync()
        await node.retention.sweep()
        assert versions.load(node.blobs.local.read, entry.table, Table) == table
        stored = await node.entries.load(entry.synopsis, Synopsis)
        assert replace(stored, packs=sorted(stored.packs, key=lambda pack: pack.id)) == synopsis
        assert node.blobs.local.ids() == node.retention.named.keys()


def amend(engine, table, folder, paths):
    part = amending.extract(table, paths)
    files = [f for f in list_files(str(folder), Path()) if f.path in {*paths, *part.by_path}]
    survey = Survey("t", {SHARED: files}, part, str(folder))
    survey.receive(SHARED, inspect(engine, survey.order(survey.wanted[SHARED]), Path()))
    return amending.splice(table, part, survey.table(engine)), len(part.chunks)


def facts(table):
    chunks = [(replace(c, shape=0), table.layout.shapes[c.shape]) for c in table.chunks]
    return chunks, table.layout.columns, table.summaries.to_pylist(), table.next_id


def test_an_amended_table_is_what_a_whole_survey_gives(engine, tmp_path):
    dice, spliced = random.Random(2), 0
    for number in range(30):
        write(tmp_path / f"day={number % 3}/{number}.parquet", {"x": [number], "y": ["a"]})
    table = add(engine, tmp_path)
    for turn in range(60):
        path = tmp_path / f"day={dice.choice([0, 1, 2, 2, 2, 3, 'late'])}/{turn % 40}.parquet"
        columns = {"x": [dice.choice([turn] * 8 + [0.5, None])], "y": ["b"], "z": [1]}
        if dice.random() < 0.4:
            (path := Path(dice.choice(table.chunks[-5:]).path)).unlink()
        else:
            write(path, dict([*columns.items()][: dice.choice([1, 2, 2, 2, 2, 2, 3])]))
        whole, (amended, size) = (
            add(engine, tmp_path, table),
            amend(engine, table, tmp_path, [str(path)]),
        )
        assert size < 15
        if amended:
            spliced += 1
            assert facts(amended) == facts(whole)
        table = amended or whole
    assert 20 < spliced < 60
