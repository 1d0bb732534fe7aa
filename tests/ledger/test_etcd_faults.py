"""What etcd gets wrong, or refuses to do, costs neither a good log nor a fresh read."""

import asyncio
import os
import shutil
from contextlib import aclosing, asynccontextmanager
from types import SimpleNamespace

import pytest
import urllib3
from msgspec import json

import foresum
from foresum.ledger import EtcdLedger, Mirror
from foresum.ledger.process import ending
from foresum.model.errors import Unavailable
from tests.ledger.rig import insist, kill, recovered, replicas, revive
from tests.waiting import eventually

OLDER = '{"level":"fatal","msg":"invalid downgrade; server version is lower than determined"}'
REFUSALS = {
    "an older program": f"echo '{OLDER}'; exit 1",
    "a bad flag": 'exec $etcd "$@" --no-such-flag',
    "a port in use": 'exec $etcd "$@" --listen-peer-urls=http://127.0.0.1:$taken',
}


async def member_id(replica):
    return (await replica.ledger.request("maintenance/status", {}))["header"]["member_id"]


@pytest.mark.parametrize("script", REFUSALS.values(), ids=REFUSALS)
async def test_a_refusal_to_start_leaves_the_log_and_the_vote(tmp_path, monkeypatch, script):
    async with replicas(tmp_path, 3) as (*_, last):
        await insist(lambda: last.ledger.commit({}, {"kept": b"1"}))
        id = await member_id(last)
        await kill(last)
        (wal,) = last.folder.glob("etcd/data/member/wal/*.wal")
        log = wal.read_bytes()
        program, tries = tmp_path / "etcd", tmp_path / "tries"
        script = f"etcd={shutil.which('etcd')} taken={last.member.port + 1}\n{script}"
        program.write_text(f"#!/bin/sh\necho >> {tries}\n{script}\n")
        program.chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        last.start()
        await asyncio.to_thread(eventually, lambda: tries.exists() and tries.stat().st_size > 2)
        assert not last.is_serving
        assert wal.read_bytes() == log
        program.unlink()
        await recovered(last)
        assert await member_id(last) == id


def scribble(path, start, size):
    with path.open("r+b") as file:
        file.seek(start)
        file.write(b"\x55" * size)


DAMAGES = {
    "log": lambda member: scribble(next(member.glob("wal/*.wal")), 600, 16),
    "log's frames": lambda member: scribble(next(member.glob("wal/*.wal")), 300, 600),
    "database's head": lambda member: scribble(member / "snap/db", 0, 8192),
    "database's pages": lambda member: scribble(member / "snap/db", 8192, 16384),
    "database's length": lambda member: os.truncate(member / "snap/db", 5000),
}


@pytest.mark.parametrize("damage", DAMAGES.values(), ids=DAMAGES)
async def test_a_member_whose_files_are_damaged_joins_afresh(tmp_path, damage):
    async with replicas(tmp_path, 3) as (*_, last):
        await insist(lambda: last.ledger.commit({}, {"kept": b"1"}))
        await kill(last)
        damage(last.folder / "etcd/data/member")
        await revive(last)
        assert (await insist(lambda: last.ledger.get("kept"))).value == b"1"


def test_a_full_disk_is_not_damage_even_where_the_log_meets_it():
    assert ending(2, "panic: failed to open WAL: no space left on device") == "refused"
    assert ending(1, "words never seen before") == "refused"


def test_an_alarm_shows_in_every_coordinators_health():
    async def alarm(action):
        ledger = EtcdLedger(cluster.config.coordinators[0].etcd_client, None)
        id = await member_id(SimpleNamespace(ledger=ledger))
        order = {"action": action, "memberID": id, "alarm": "NOSPACE"}
        await insist(lambda: ledger.request("maintenance/alarm", order))
        await ledger.close()

    def healths():
        members = cluster.config.coordinators
        replies = [urllib3.request("GET", f"http://{m.host}:{m.port}/health") for m in members]
        return {(reply.status, reply.json()["problem"]) for reply in replies}

    with foresum.LocalCluster(coordinators=3, workers=0, planners=1) as cluster:
        asyncio.run(alarm("ACTIVATE"))
        problem = "the ledger takes no writes: etcd has the alarm NOSPACE"
        eventually(lambda: healths() == {(503, problem)})
        asyncio.run(alarm("DEACTIVATE"))
        eventually(lambda: healths() == {(200, "")})


async def test_no_read_trusts_etcds_read_index(tmp_path):
    """The stand-in answers every read that would use the index as of an old revision."""
    async with replicas(tmp_path, 3) as (first, second, _):
        old = await insist(lambda: first.ledger.commit({}, {"version": b"1"}))
        new = await insist(lambda: first.ledger.commit({}, {"version": b"2"}))
        request = second.ledger.request

        async def stale(method, body):
            if method != "kv/range" or "revision" in body:
                return await request(method, body)
            reply = await request(method, {**body, "revision": old})
            return reply | {"header": {"revision": old}}

        second.ledger.request = stale
        assert await insist(second.ledger.revision) == new
        assert (await insist(lambda: second.ledger.get("version"))).value == b"2"
        assert (await insist(lambda: second.ledger.list("v")))["version"].value == b"2"


def tamper(ledger, change):
    """Pass each result of the ledger's watches through `change`, which drops it by giving None."""
    post = ledger._post

    @asynccontextmanager
    async def tampered(method, body, timeout):
        async def readline(**options):
            while line := await response.content.readline(**options):
                result = json.decode(line).get("result", {})
                if "events" not in result:
                    return line
                if result := await change(result):
                    return json.encode({"result": result})
            return line

        async with post(method, body, timeout) as response:
            watched = SimpleNamespace(content=SimpleNamespace(readline=readline))
            yield watched if method == "watch" else response

    ledger._post = tampered


async def test_a_mirror_whose_watch_skips_revisions_reads_everything_again(tmp_path):
    async def lose_the_first(result):
        seen.append(result)
        return result if len(seen) > 1 else None

    seen = []
    async with replicas(tmp_path, 3) as (first, *_):
        tamper(first.ledger, lose_the_first)
        mirror = Mirror(first.ledger)
        following = asyncio.create_task(mirror.run())
        await mirror.sync()
        await insist(lambda: first.ledger.commit({}, {"lost": b"1"}))
        await asyncio.to_thread(eventually, lambda: seen)
        await insist(lambda: first.ledger.commit({}, {"later": b"2"}))
        await mirror.sync()
        following.cancel()
        assert {"lost", "later"} <= mirror.records.keys()


async def test_a_watch_that_catches_up_at_the_compacted_revision_ends(tmp_path):
    """There, etcd leaves out the deletions."""
    async with replicas(tmp_path, 3) as (first, *_), aclosing(first.ledger.watch()) as watch:
        await insist(lambda: first.ledger.commit({}, {"gone": b"1"}))
        await anext(watch)
        at = await first.ledger.commit({}, {"kept": b"1"}, ["gone"])
        await first.ledger.commit({}, {"later": b"1"})
        await first.ledger.request("kv/compaction", {"revision": at, "physical": True})
        with pytest.raises(Unavailable, match="compacted"):
            await anext(watch)


async def test_a_watch_begins_though_its_first_read_is_lost_with_a_leader(tmp_path):
    async with replicas(tmp_path, 3) as (first, *_):
        await insist(lambda: first.ledger.commit({}, {"kept": b"1"}))
        ledger = EtcdLedger(first.member.etcd_client, None)
        request = ledger.request

        async def never_answered(*_):
            ledger.request = request
            await asyncio.Event().wait()

        ledger.request = never_answered
        async with aclosing(ledger.watch()) as watch, asyncio.timeout(60):
            assert "kept" in (await anext(watch)).records
        await ledger.close()
