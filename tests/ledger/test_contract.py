"""Both ledgers keep the same contract."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from foresum.ledger import Mirror, Record, SqliteLedger, etcd
from foresum.ledger.base import MOST_COMMIT_BYTES
from foresum.model.errors import Error, Refused
from tests.ledger.rig import replicas


@pytest.fixture(params=["sqlite", "etcd"])
async def ledger(request, tmp_path):
    if request.param == "etcd":
        async with replicas(tmp_path, 3) as (first, *_):
            yield first.ledger
    else:
        async with sqlite_in(tmp_path) as ledger:
            yield ledger


@asynccontextmanager
async def sqlite_in(folder):
    ledger = SqliteLedger(folder / "ledger.sqlite")
    yield ledger
    await ledger.close()


async def test_a_commit_is_all_or_nothing_and_one_racer_wins(ledger):
    first = await ledger.commit({"a": 0}, {"a": b"1", "b": b""})
    assert await ledger.get("b") == Record(b"", first)
    assert await ledger.commit({"a": first, "b": 0}, {"a": b"2", "c": b"2"}) is None
    assert await ledger.get("c") is None

    racers = [ledger.commit({"a": first}, {"a": bytes([n])}) for n in range(10)]
    winners = [(n, at) for n, at in enumerate(await asyncio.gather(*racers)) if at]
    assert [await ledger.get("a")] == [Record(bytes([n]), at) for n, at in winners]
    assert await ledger.revision() == winners[0][1]


async def test_prefixes_are_listed_deleted_and_mirrored(ledger, monkeypatch):
    monkeypatch.setattr(etcd, "KEYS_A_PAGE", 2)
    keys = ["j/1/a", "j/1/é", "j/10/a", "j/1x", "j/2", "k"]
    await ledger.commit({}, dict.fromkeys(keys, b"old"))
    assert list(await ledger.list("j/")) == keys[:-1]

    mirror, seen = Mirror(ledger), []
    mirror.listeners.append(seen.append)
    following = asyncio.create_task(mirror.run())
    await mirror.sync()
    large = bytes(range(256)) * 4000
    at = await ledger.commit({}, {"j/2": large}, ["j/1/", "k", "never there"])
    await mirror.sync()
    following.cancel()
    assert seen[-1] == {"j/1/a": None, "j/1/é": None, "k": None, "j/2": Record(large, at)}
    assert mirror.records == await ledger.list("")
    assert list(await ledger.list("j/")) == ["j/10/a", "j/1x", "j/2"]


async def test_sqlite_never_uses_a_revision_twice(tmp_path):
    async with sqlite_in(tmp_path) as ledger:
        kept = await ledger.commit({}, {"kept": b"1", "gone": b"2"})
        last = await ledger.commit({}, {}, ["gone"])
    async with sqlite_in(tmp_path) as ledger:
        assert await ledger.list("") == {"kept": Record(b"1", kept)}
        assert await ledger.commit({}, {"new": b""}) == last + 1


async def test_a_full_sqlite_disk_refuses_the_commit_and_shows_none_of_it(tmp_path):
    async with sqlite_in(tmp_path) as ledger:
        ledger._db.execute("PRAGMA max_page_count = 8")
        with pytest.raises(Error, match="full"):
            await ledger.commit({}, {"small": b"1", "large": bytes(100_000)})
        assert await ledger.list("") == {}
        assert await ledger.commit({"small": 0}, {"small": b"2"})


async def test_what_etcd_would_never_take_is_refused_and_the_most_is_taken(ledger):
    keys = [f"k/{n}" for n in range(129)]
    refused = [
        (dict.fromkeys(keys, 0), {"a": b""}, ()),
        ({}, dict.fromkeys(keys[:100], b""), keys[100:]),
        ({}, dict.fromkeys("abc", bytes(4 << 20)), ()),
        ({}, {"k/1": b""}, ("k/",)),
        ({}, {"a": b""}, ("a",)),
    ]
    for change in refused:
        with pytest.raises(Refused):
            await ledger.commit(*change)
    assert not await ledger.list("k") and not await ledger.get("a")
    most = dict.fromkeys(keys[1:], bytes(MOST_COMMIT_BYTES // 128 - 150))
    assert await ledger.commit(dict.fromkeys(most, 0), most)


async def test_etcds_own_refusal_is_no_unknown_outcome(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd, "require_committable", lambda *_: None)
    async with replicas(tmp_path, 3) as (first, *_):
        for put in dict.fromkeys(map(str, range(129)), b""), {"a": bytes(12 << 20)}:
            with pytest.raises(Refused):
                await first.ledger.commit({}, put)
