"""A damaged record is never served, from etcd or from SQLite, and a damaged minority heals."""

import asyncio
import sqlite3
from base64 import b64encode
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest

from foresum.ledger import SqliteLedger
from foresum.ledger.comparing import Comparer
from foresum.ledger.etcd import OUT_OF_STEP, Page
from foresum.ledger.sealing import Damaged
from foresum.ledger.standing import Standing, starters
from foresum.model.errors import Error, Unavailable
from tests.durability.rig import until
from tests.ledger.rig import insist, kill, replicas, revive

TRUTH = {"rates/sealed": b"price >= 100", "rates/plain": b"tax >= 200"}


async def fill(replica):
    """The plain record is as an earlier release wrote it, with no checksum."""
    await insist(lambda: replica.ledger.commit({}, {"rates/sealed": TRUTH["rates/sealed"]}))
    plain = {"key": b"rates/plain", "value": TRUTH["rates/plain"]}
    body = {name: b64encode(data).decode() for name, data in plain.items()}
    await insist(lambda: replica.ledger.request("kv/put", body))


async def values(replica):
    records = await insist(lambda: replica.ledger.list("rates/"))
    return {key: record.value for key, record in records.items()}


def overwrite(path, old, new):
    """In place, so that a program which has the file mapped sees it."""
    data, at = path.read_bytes(), -1
    assert old in data
    with path.open("r+b") as file:
        while (at := data.find(old, at + 1)) >= 0:
            file.seek(at)
            file.write(new)


async def database_of(replica):
    """Once all that it has applied is in the file."""
    assert await values(replica) == TRUTH
    await replica.ledger.request("maintenance/defragment", {}, is_slow=True)
    return replica.folder / "etcd/data/member/snap/db"


async def test_a_member_that_starts_with_a_flipped_bit_is_healed_before_it_serves(tmp_path):
    async with replicas(tmp_path, 3) as (first, _, victim):
        await fill(first)
        for flip in (
            (b"price >= 100", b"price >= 900"),
            (b"tax >= 200", b"tax >= 600"),
            (b"rates/plain", b"rates/plaio"),
        ):
            database = await database_of(victim)
            await kill(victim)
            overwrite(database, *flip)
            await revive(victim)
            assert await values(victim) == TRUTH


async def test_damage_under_a_running_member_is_not_served_and_heals(tmp_path):
    async with replicas(tmp_path, 3) as (first, _, victim):
        await fill(first)
        for flip in (b"price >= 100", b"price >= 900"), (b"tax >= 200", b"tax >= 600"):
            overwrite(await database_of(victim), *flip)
            assert await values(victim) == TRUTH

        overwrite(await database_of(victim), b"rates/plain", b"rates/plaio")
        async with asyncio.timeout(60):  # only the comparison with the others can find this one
            while await values(victim) != TRUTH:
                await asyncio.sleep(0.1)


async def test_one_damaged_disk_does_not_keep_the_others_down_after_a_full_stop(tmp_path):
    async with replicas(tmp_path, 3) as everyone:
        await fill(everyone[0])
        databases = [await database_of(replica) for replica in everyone]
        statuses = [await each.ledger.request("maintenance/status", {}) for each in everyone]
        (seat,) = (n for n, s in enumerate(statuses) if s["leader"] == s["header"]["member_id"])
        leader = everyone[seat]
        await kill(*(replica for replica in everyone if replica is not leader))
        with suppress(Unavailable):  # its log is now the longest
            await leader.ledger.commit({}, {"unacknowledged": b""})
        await kill(leader)
        with databases[seat].open("r+b") as file:
            file.write(bytes(8192))
        await revive(*everyone)
        assert [await values(replica) for replica in everyone] == [TRUTH] * 3


async def test_a_member_that_has_only_lagged_behind_a_compaction_is_not_taken_for_damaged():
    page, applied = Page((("a2V5", "", "7"),), b""), [7]

    async def own_page(start, limit, end):
        return applied[-1], page

    async def catch_up():
        applied.append(900)

    async def their_page(start, limit, revision, end):
        return page if revision == 900 else OUT_OF_STEP

    own = SimpleNamespace(page=own_page, revision=catch_up, check=len)
    served = SimpleNamespace(doubt="it has yet to be compared")
    await Comparer(own, [SimpleNamespace(page_at=their_page)] * 2, served).vet()
    assert served.doubt == ""


async def test_compactions_that_overtake_a_comparison_are_no_votes_against_a_member(tmp_path):
    async with replicas(tmp_path, 3) as (first, *others):
        await fill(first)

        async def overtaken_page(start, limit, end):
            found = await first.ledger.page(start, limit, end)
            revision = await first.ledger.commit({}, {"later": b""})
            await first.ledger.request("kv/compaction", {"revision": str(revision)})
            for other in others:
                await other.ledger.revision()
            return found

        own = SimpleNamespace(page=overtaken_page, check=len)
        own.revision, own.page_at = first.ledger.revision, first.ledger.page_at
        served = SimpleNamespace(doubt="")
        comparer = Comparer(own, [other.ledger for other in others], served)
        assert await comparer._agreed(b"rates/", 2) is None
        assert served.doubt == ""

        async def never_compacted(*_):
            return Page((), b"")

        own.page_at = never_compacted  # as when its revisions have fallen far behind the others'
        with pytest.raises(Damaged):
            await comparer._agreed(b"rates/", 2)


def test_a_damaged_log_counts_as_empty_however_long():
    whole, damaged = Standing(log=(1, 5)), Standing(log=(1, 6), failing=True, damaged=True)
    assert sorted(starters({"a": whole, "b": whole, "c": damaged})) == ["a", "b"]


@pytest.fixture
async def path(tmp_path):
    ledger = SqliteLedger(tmp_path / "ledger.sqlite")
    await ledger.commit({}, {"gone": b"", "rates/plain": b"old"})
    await ledger.commit({}, TRUTH, ["gone"])
    await ledger.close()
    return tmp_path / "ledger.sqlite"


@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE records SET value = CAST('price >= 900' AS BLOB) WHERE key = 'rates/sealed'",
        "UPDATE records SET key = 'rates/plaio' WHERE key = 'rates/plain'",
        "UPDATE records SET revision = 3 WHERE key = 'rates/plain'",
        "DELETE FROM records WHERE key = 'rates/plain'",
        "UPDATE head SET revision = 6",
    ],
)
async def test_a_lone_ledger_that_is_damaged_is_refused(path, damage):
    whole = SqliteLedger(path)
    assert {key: record.value for key, record in whole.records.items()} == TRUTH
    await whole.close()
    with closing(sqlite3.connect(path)) as db, db:
        db.execute(damage)
    with pytest.raises(Error, match="is damaged"):
        SqliteLedger(path)


async def test_a_lone_ledger_says_when_it_takes_no_writes_and_finds_when_it_does_again(path):
    ledger = SqliteLedger(path)
    probing = asyncio.create_task(ledger.probe())
    ledger._db.execute("PRAGMA query_only = ON")
    with pytest.raises(Unavailable):
        await ledger.commit({}, {"refused": b""})
    assert "readonly" in ledger.failure
    ledger._db.execute("PRAGMA query_only = OFF")
    await until(lambda: not ledger.failure)
    probing.cancel()
    await ledger.close()


async def test_a_lone_ledger_whose_log_is_damaged_does_not_step_back(path, tmp_path):
    ledger = SqliteLedger(path)
    await ledger.commit({}, {"acknowledged": b"just before the crash"})
    (crashed := tmp_path / "crashed").mkdir()
    for file in tmp_path.glob("ledger.sqlite*"):
        if not file.name.endswith("-shm"):
            (crashed / file.name).write_bytes(file.read_bytes())
    await ledger.close()
    overwrite(crashed / "ledger.sqlite-wal", b"just before", b"just befors")
    with pytest.raises(Error, match="ends at revision 2, but had reached 3"):
        SqliteLedger(crashed / "ledger.sqlite")
