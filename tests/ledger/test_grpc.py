"""Commits and the watch go by gRPC. etcd has one server for it on sockets, and another on TLS."""

import asyncio
import os
from contextlib import aclosing

import pytest

from foresum.cluster import certificates
from foresum.ledger import Record, grpc
from foresum.model.errors import Unavailable
from tests.ledger.rig import insist, kill, replicas, revive


@pytest.fixture(params=["socket", "tls"])
async def members(request, tmp_path):
    certificates.make(tmp_path / "secrets", ["127.0.0.1"], days=1)
    folder = str(tmp_path / "secrets" / "127.0.0.1") if request.param == "tls" else None
    async with replicas(tmp_path, 3, folder) as everyone:
        await insist(everyone[0].ledger.revision)
        yield everyone


async def test_commits_of_all_sizes_share_a_connection_and_outlast_its_windows(
    members, monkeypatch
):
    monkeypatch.setattr(grpc, "OUR_WINDOW", 1 << 16)
    ledger, seen = members[0].ledger, {}
    sizes = 0, 1, 110, 127, 128, 16_350, 16_384, 65_535, 3 << 20, 70_000, 5
    values = {f"é/{size}": os.urandom(size) for size in sizes}
    async with aclosing(ledger.watch()) as watch, asyncio.timeout(60):
        await anext(watch)
        connection = ledger._grpc._shared
        commits = (ledger.commit({key: 0}, {key: value}) for key, value in values.items())
        revisions = await asyncio.gather(*commits)
        assert ledger._grpc._shared is connection
        while not seen.keys() >= values.keys():
            seen |= (await anext(watch)).records
    expected = dict(zip(values, map(Record, values.values(), revisions), strict=True))
    assert {key: seen[key] for key in values} == expected == await members[1].ledger.list("é/")


async def test_a_refusal_is_no_failed_comparison_and_harms_no_other_call(members):
    ledger = members[0].ledger
    puts = {str(n): b"" for n in range(200)}, {"huge": bytes(12 << 20)}, {"small": b"1"}
    ends = await asyncio.gather(*(ledger.commit({}, put) for put in puts), return_exceptions=True)
    assert list(map(type, ends)) == [Unavailable, Unavailable, int]
    assert await ledger.get("huge") is await ledger.get("7") is None
    assert await ledger.commit({"small": 1 << 40}, {"small": b"2"}) is None


async def test_a_connection_that_has_gone_silent_is_replaced(members):
    ledger = members[0].ledger
    cut = ledger._grpc._shared._transport
    cut.pause_reading()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(ledger.revision(), 0.1)
    assert await ledger.commit({}, {"after": b""})
    assert cut.is_closing()


async def test_calls_go_on_when_a_connection_has_used_all_its_streams(members, monkeypatch):
    monkeypatch.setattr(grpc, "LAST_STREAM", 6)
    commits = (members[0].ledger.commit({}, {f"k{n}": b""}) for n in range(20))
    assert len(set(await asyncio.gather(*commits))) == 20


async def test_a_member_with_no_leader_ends_its_watch_and_serves_again_later(members):
    first, *others = members
    async with aclosing(first.ledger.watch()) as watch, asyncio.timeout(60):
        await anext(watch)
        await first.ledger.commit({}, {"before": b""})
        await anext(watch)
        await kill(*others)
        with pytest.raises(Unavailable):
            _ = [update async for update in watch]
    with pytest.raises(Unavailable, match="refused"):
        await first.ledger.commit({}, {"alone": b""})
    await revive(*others)
    assert await insist(lambda: first.ledger.commit({"alone": 0}, {"after": b""}))
