"""Copies count by host, and a replica goes only for a reason."""

import asyncio
import os
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.replicas import strays
from foresum.coordinator.replicas.copy_counts import Pool, Reckoning, reckon
from foresum.coordinator.replicas.draining import unsafe
from foresum.coordinator.replicas.members import Member
from foresum.coordinator.replicas.surplus import Surplus
from foresum.engine import Engine
from foresum.model.catalog.entry import Entry, SourceState, key_of
from foresum.model.codec import encode
from foresum.model.errors import ChunkError
from foresum.model.synopses.placement import Site
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.tables.assembly import survey_here
from foresum.tables.replicas import LEASE, Label, with_chunks, with_holders, with_piece
from foresum.tables.safety import Safety
from foresum.worker.sources.shelf import Shelf
from simulation.cluster import table_of

ENTRY = Entry(name="t", copies=2)


def replicated(on, files=12):
    table = table_of([64 << 20] * files, lambda: ("a1",))
    chunks = [with_piece("t", replace(chunk, stamps=(1,))) for chunk in table.chunks]
    return replace(table, chunks=[with_holders(chunk, (), [on]) for chunk in chunks])


def sites(*names):
    return {name: Site(name[0]) for name in names}


def test_a_second_worker_on_a_machine_makes_no_other_machines_replica_spare():
    table = replicated("b1")
    stocks = {"a1": set(), "a2": set(), "b1": {chunk.piece for chunk in table.chunks}}
    for _ in range(5):
        pool = Pool(sites(*stocks), stocks, {}, dict.fromkeys(stocks, 1.0))
        found = reckon(ENTRY, table, SourceState(), pool, stocks.keys(), set())
        table = with_chunks(table, found.changed)
        for copy, _ in found.extra:
            stocks[copy.target].add(copy.key)
        assert not found.spare.get("b1")
    assert stocks["a2"] and all("b1" in chunk.holders for chunk in table.chunks)


@pytest.mark.parametrize(("others", "short"), [(["a3"], 0), (["b1"], 1)])
def test_two_copies_on_one_host_are_short_if_there_is_another(others, short):
    table, pool = replicated("a2", files=1), sites("a1", "a2", *others)
    assert Safety(pool, SourceState(), 2).count_short(table) == (short, 0)
    assert len(reckon(ENTRY, table, SourceState(), Pool(pool, {}), set(pool), set()).short) == short


@pytest.mark.parametrize("third", ["none", "silent", "there, and the leaver's copy in doubt"])
def test_a_drain_settles_for_one_copy_only_if_no_other_worker_could_take_one(third):
    pool = sites("b1", *["c1"] * ("there" in third)) | {"a1": Site("a", is_leaving=True)}
    failing = {"a1"} if "doubt" in third else set()
    short = reckon(ENTRY, replicated("b1", 1), SourceState(), Pool(pool, {}), set(), failing).short
    left = unsafe(short, Pool(pool, {}), third == "silent")["a1"]
    assert (len(left.awaited), left.stuck) == (third != "none", [])


def test_a_rotten_replica_does_not_hide_its_workers_own_original(tmp_path):
    (own := tmp_path / "a.csv").write_text("x\n1\n")
    table, pieces = survey_here(Engine(), "t", own), PieceStore(tmp_path / "own").of(LEASE)
    chunk = with_piece("t", replace(table.chunks[0], holders=("a1",), path="a.csv"))
    table = replace(table, chunks=[chunk := with_holders(chunk, (), ["b1"])])
    with pieces.draft() as draft:
        draft.append(0, own.read_bytes())
        draft.commit(chunk.piece)
    pieces.path(chunk.piece).write_text("x\n9\n")
    with ChunkSource(tmp_path, replicas=pieces).local(table.layout, chunk, ["x"]) as path:
        assert path == str(own)
    pool = Pool(sites("a1", "b1"), {n: {chunk.piece} for n in chunk.holders}, {chunk.piece: {"a1"}})
    found = reckon(ENTRY, table, SourceState(), pool, {"a1", "b1"}, set())
    assert not found.short and found.spare == {"a1": {chunk.piece}}


async def test_a_proof_of_a_surplus_holds_for_one_round(monkeypatch):
    table, asked, removed = replicated("b1", 1), AsyncMock(), AsyncMock()
    monkeypatch.setattr(strays, "remove", removed)
    members = {name: Member(Mock(link=Mock(call=asked))) for name in ("a1", "b1")}
    mirror = Mock(sync=AsyncMock(), records={key_of("t"): Mock(value=encode(ENTRY))})
    surplus, id = (
        Surplus(mirror, None, members, AsyncMock(return_value=table)),
        table.chunks[0].piece,
    )
    pool = Pool(sites("a1", "b1", "c1"), {"b1": {id}, "c1": {id}})
    found = reckon(ENTRY, table, SourceState(), pool, {"a1", "b1"}, set())

    async def round(found):
        shed = await surplus.shed(ENTRY, found)
        for _ in range(20):
            await asyncio.sleep(0)
        return shed

    assert not await round(found) and not await round(Reckoning())
    asked.side_effect = ChunkError("it has rotted since")
    assert not await round(found) and not await round(found) and not removed.called
    asked.side_effect = None
    assert not await round(found) and await round(found) == {"c1"} and removed.called


@pytest.mark.parametrize("reason", ["deleted", "replaced", "purged", "surplus"])
def test_a_removed_replica_is_kept_for_a_day_unless_it_is_purged_or_spare(tmp_path, reason):
    shelf, id = Shelf(PieceStore(tmp_path).of(LEASE)), replicated("b1").chunks[0].piece
    with shelf.pieces.draft() as draft:
        draft.append(0, b"rows")
        draft.commit(id)
    shelf.label({id: Label("logs/a.csv", "", 4, {}, 1)})
    shelf.remove({id: reason})
    shelf.expire()
    kept = [path.read_bytes() for path in tmp_path.glob("file-copies/removed/*/logs/a.csv")]
    assert not shelf.stock() and kept == [b"rows"] * (reason in ("deleted", "replaced"))
    for folder in tmp_path.glob("file-copies/removed/*"):
        os.utime(folder, (0, 0))
    shelf.expire()
    assert not shelf.stock(with_removed=True)
