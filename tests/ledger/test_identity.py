"""A disk is trusted only by the cluster that it belongs to, and only if it cannot be old."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from foresum.cluster import certificates
from foresum.ledger import EtcdMember
from foresum.ledger.standing import Standing
from foresum.ledger.vouching import Farewell, Vouching
from foresum.model.errors import Error
from tests.durability.rig import until
from tests.ledger.rig import Replica, insist, kill, recovered, replicas, revive


async def keys(replica):
    return list(await insist(lambda: replica.ledger.list("of/")))


async def test_a_folder_of_an_earlier_cluster_refuses_to_start_and_harms_neither(tmp_path):
    async with replicas(tmp_path, 3) as everyone:
        first, second, third = everyone
        await insist(lambda: first.ledger.commit({}, {"of/old": b""}))
        await kill(*everyone)
        old = third.copy_disk()
        for replica in everyone:
            replica.swap_disk(None)
        await revive(*everyone)
        await insist(lambda: first.ledger.commit({}, {"of/new": b""}))
        await kill(*everyone)
        third.swap_disk(old)
        files = {path: path.read_bytes() for path in third.folder.glob("etcd/data/*/*/*")}

        async def refuses():
            third.start()
            with pytest.raises(Error, match="belongs to another cluster than that of c0 and c1"):
                await asyncio.wait_for(third._life, 60)
            third._life = None

        await asyncio.gather(refuses(), revive(first, second))  # after a full stop
        await refuses()  # and beside a running cluster
        assert [await keys(replica) for replica in (first, second)] == [["of/new"]] * 2
        assert files and all(path.read_bytes() == data for path, data in files.items())

        third.swap_disk(None)
        await revive(third)
        await kill(third)
        await revive(third)
        assert await keys(third) == ["of/new"]


@pytest.mark.parametrize("is_first_start", [False, True])
async def test_so_does_a_folder_of_another_cluster_that_was_founded_without_an_id(
    tmp_path, monkeypatch, is_first_start
):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(EtcdMember, "_agree_on_cluster", lambda *_: None)
        earlier_release.setattr(EtcdMember, "_take_an_id", AsyncMock(), raising=False)
        async with replicas(tmp_path, 3) as everyone:
            first, second, third = everyone
            for _ in range(50):  # its log is the longest
                await insist(lambda: third.ledger.commit({}, {"of/old": b""}))
            await kill(*everyone)
            old = third.copy_disk()
            for replica in everyone:
                replica.swap_disk(None)
            await revive(*everyone)
            await insist(lambda: first.ledger.commit({}, {"of/new": b""}))
            await kill(*everyone)
            earlier_release.undo()
            if not is_first_start:
                await revive(*everyone)
                await until(lambda: all((r.folder / "etcd/cluster").exists() for r in everyone))
                await kill(*everyone)

            third.swap_disk(old)
            third.start()
            await revive(first, second)
            assert [await keys(replica) for replica in (first, second)] == [["of/new"]] * 2
            with pytest.raises(Error, match="belongs to another cluster"):
                await asyncio.wait_for(third._life, 60)
            third._life = None


def test_a_crash_while_a_cluster_takes_an_id_makes_a_stranger_of_no_member():
    plain = Standing(log=(1, 1))
    noted, taken = replace(plain, proposed="a"), replace(plain, cluster="a")
    assert not plain.is_stranger_to(noted) and not noted.is_stranger_to(taken)
    assert plain.is_stranger_to(taken) and replace(plain, proposed="b").is_stranger_to(taken)


async def stop_in_good_order(replica):
    await kill(replica)
    replica.start(is_orderly=True)
    await recovered(replica)
    await kill(replica)


async def test_a_member_that_stopped_in_good_order_restarts_while_another_is_dead(tmp_path):
    async with replicas(tmp_path, 3) as (restarted, _, dead):
        await kill(restarted)
        restarted.start(is_orderly=True)
        await recovered(restarted)
        await kill(dead)
        await insist(lambda: restarted.ledger.commit({}, {"of/two": b""}))
        await kill(restarted)
        await revive(restarted)
        assert await keys(restarted) == ["of/two"]


async def test_and_while_the_one_that_it_told_has_stopped_in_good_order_too(tmp_path):
    async with replicas(tmp_path, 3) as (restarted, told, last):
        for replica in restarted, told:
            await kill(replica)
            replica.start(is_orderly=True)
            await recovered(replica)
        await insist(lambda: restarted.ledger.commit({}, {"of/three": b""}))
        await kill(restarted)
        await kill(told)
        assert last.etcd._vouching._kept.keys() == {"c0", "c1"}
        await revive(restarted)
        assert await keys(restarted) == ["of/three"]


async def test_a_word_that_is_handed_on_during_a_start_does_not_outlive_it():
    """The member asks one, which is then handed the word, and then the other, started anew."""
    first, second = Vouching("b", {}), Vouching("c", {})

    async def ask_first(*_):
        return first._give_back("a")

    async def ask_second(*_):
        if not has_left:
            first._keep(Farewell("c", (1, 1), first.ticket, {"a": (1, 5)}))
            has_left.append(True)
        return second._give_back("a")

    has_left = []
    channels = {"b": SimpleNamespace(call=ask_first), "c": SimpleNamespace(call=ask_second)}
    assert await Vouching("a", channels).announce() == set()
    assert first._give_back("a") == []


async def test_but_not_on_the_disk_that_it_stopped_with_the_time_before(tmp_path):
    async with replicas(tmp_path, 3) as (restarted, _, dead):
        await stop_in_good_order(restarted)
        old = restarted.copy_disk()
        await revive(restarted)
        await insist(lambda: restarted.ledger.commit({}, {"of/later": b""}))
        await kill(restarted, dead)
        restarted.swap_disk(old)
        restarted.start()
        await until(lambda: restarted.etcd.complaint or restarted.is_serving)
        assert "waiting for c2" in restarted.etcd.complaint


async def test_the_old_host_of_a_member_that_has_moved_does_not_evict_it(tmp_path):
    async with replicas(tmp_path, 3) as (first, second, old):
        await kill(old)
        member = replace(old.member, port=old.member.port + 10)
        config = replace(old.config, coordinators=(first.member, second.member, member))
        try:
            await revive(new := Replica(config, member, tmp_path / "new"))
            old.start()
            with pytest.raises(Error, match=f"c2 is now the coordinator .* {member.etcd_peer}"):
                await asyncio.wait_for(old._life, 60)
            barrier = await insist(lambda: first.ledger.get("cluster/barrier/c2"))
            old._life = None
            old.start()
            with pytest.raises(Error, match="c2 is now the coordinator"):
                await asyncio.wait_for(old._life, 60)
            old._life = None
            assert await insist(lambda: first.ledger.get("cluster/barrier/c2")) == barrier
            await kill(first)
            await insist(lambda: new.ledger.commit({}, {"of/new": b""}))
        finally:
            await kill(new)


@pytest.mark.parametrize("has_stored_members", [True, False])
async def test_a_cluster_can_be_given_certificates(tmp_path, has_stored_members):
    certificates.make(tmp_path / "secrets", ["127.0.0.1"], days=1)
    async with replicas(tmp_path, 3) as everyone:
        await insist(lambda: everyone[0].ledger.commit({}, {"of/plain": b""}))
        await kill(*everyone)
        for database in [] if has_stored_members else tmp_path.glob("*/etcd/data/member/snap/db"):
            database.unlink()  # a young member's log has all of it
        for replica in everyone:
            replica.config = replace(replica.config, certificates=f"{tmp_path}/secrets/127.0.0.1")
        await revive(*everyone)
        assert [await keys(replica) for replica in everyone] == [["of/plain"]] * 3
        listed = await insist(lambda: everyone[0].ledger.request("cluster/member/list", {}))
        assert all(each["peerURLs"][0].startswith("https:") for each in listed["members"])


@pytest.mark.xfail(
    reason="a restarted disk cannot be told from an old one",
    raises=TimeoutError,
    strict=True,
)
async def test_a_member_that_crashed_restarts_while_another_is_dead(tmp_path):
    async with replicas(tmp_path, 3) as (restarted, _, dead):
        await kill(restarted, dead)
        restarted.start()
        await asyncio.wait_for(recovered(restarted), 8)


@pytest.mark.parametrize("mistake", ["renamed", "renamed everywhere", "grown"])
async def test_a_member_that_the_cluster_was_not_founded_with_gets_no_vote(tmp_path, mistake):
    async with replicas(tmp_path, 3) as (first, second, third):
        new = [replace(third.member, name=f"c{n}", port=third.member.port + 5 * n) for n in (3, 4)]
        seats = (third.member, *new) if mistake == "grown" else new[:1]
        config = replace(first.config, coordinators=(first.member, second.member, *seats))
        for replica in (first, second) if mistake == "renamed everywhere" else ():
            replica.etcd._config = config
        (stranger := Replica(config, new[0], tmp_path / "new")).start()
        with pytest.raises(Error, match="this cluster's coordinators are c0, c1, c2"):
            await asyncio.wait_for(stranger._life, 60)
        assert len((await first.ledger.request("cluster/member/list", {}))["members"]) == 3
