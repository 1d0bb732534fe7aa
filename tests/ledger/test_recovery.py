"""Members that come back with old or empty disks lose no acknowledged write and no blob."""

import asyncio
import shutil
import ssl

import pytest
from msgspec.structs import replace

from foresum.cluster import certificates
from foresum.cluster.operate import write_off
from foresum.ledger import EtcdLedger
from foresum.ledger.wal import log_position
from foresum.model.errors import Unavailable
from tests.ledger.rig import insist, kill, recovered, replicas, revive


async def acknowledge(replica, name):
    """Publish as a job does: the blob, and then the record that names it."""
    blob = await insist(lambda: replica.blobs.put(name.encode(), "job"))
    await insist(lambda: replica.ledger.commit({}, {f"ack/{name}": blob.encode()}))


async def held(replica):
    """What it has in its ledger and on its own disk."""
    records = await insist(lambda: replica.ledger.list("ack/"))
    return [replica.blobs.local.read(r.value.decode()).decode() for r in records.values()]


async def stays_out(*replicas):
    await asyncio.sleep(2)
    assert not any(replica.etcd.recovered.is_set() for replica in replicas)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_forgetful_member_and_a_lagging_one_wait_for_the_one_that_knows(tmp_path, disk):
    async with replicas(tmp_path, 3) as (knows, forgets, lags):
        await acknowledge(knows, "1")
        await kill(knows, forgets, lags)
        old = forgets.copy_disk()
        await revive(knows, forgets, lags)
        await kill(lags)
        await acknowledge(knows, "2")
        await kill(knows, forgets)
        forgets.swap_disk(old if disk == "old" else None)

        forgets.start()
        lags.start()
        await stays_out(forgets, lags)
        knows.start()
        await recovered(knows, forgets, lags)
        for replica in (knows, forgets, lags):
            assert await held(replica) == ["1", "2"]


async def test_a_member_with_an_old_disk_returns_to_a_running_cluster(tmp_path):
    async with replicas(tmp_path, 3) as (first, second, third):
        await kill(third)
        old = third.copy_disk()
        await revive(third)
        await acknowledge(third, "1")
        await kill(third)
        third.swap_disk(old)
        await revive(third)
        await kill(first)
        await acknowledge(second, "2")
        assert await held(third) == ["1", "2"]


async def test_of_five_two_lose_their_disks_as_all_lose_power(tmp_path):
    async with replicas(tmp_path, 5) as everyone:
        await kill(*everyone[3:])
        await acknowledge(everyone[0], "1")
        await kill(*everyone)
        everyone[1].swap_disk(None)
        everyone[2].swap_disk(None)
        await revive(*everyone)
        assert [await held(replica) for replica in everyone] == [["1"]] * 5


async def test_a_machine_gone_for_good_takes_the_operators_word(tmp_path):
    async with replicas(tmp_path, 3) as (first, second, gone):
        await acknowledge(gone, "1")
        await kill(first, second, gone)
        first.start()
        second.start()
        await stays_out(first, second)
        assert await asyncio.to_thread(write_off, first.config, "c2") == ["c0", "c1"]
        await recovered(first, second)
        assert await held(second) == ["1"]


async def test_etcd_speaks_only_to_nodes_with_certificates(tmp_path):
    certificates.make(tmp_path / "secrets", ["127.0.0.1"], days=1)
    folder = tmp_path / "secrets" / "127.0.0.1"
    async with replicas(tmp_path, 3, str(folder)) as (first, second, _):
        await acknowledge(first, "1")
        assert await insist(lambda: second.ledger.get("ack/1"))
        for context in (None, ssl.create_default_context(cafile=folder / "ca.pem")):
            stranger = EtcdLedger(first.member.etcd_client, context)
            with pytest.raises(Unavailable):
                await stranger.get("ack/1")
            await stranger.close()


async def test_the_log_position_is_etcds_own_and_leaves_out_a_torn_entry(tmp_path):
    async with replicas(tmp_path, 3) as (first, *others):
        await asyncio.sleep(1)  # for what members write as they start
        await insist(lambda: first.ledger.commit({}, {"last": b"\x07" * 3000}))
        status = await first.ledger.request("maintenance/status", {})
        await kill(first, *others)
    term, index = int(status["raftTerm"]), int(status["raftIndex"])
    data = first.folder / "etcd" / "data"
    assert log_position(data) == (term, index)

    (wal,) = data.glob("member/wal/*.wal")
    wal.write_bytes(wal.read_bytes().replace(b"\x07" * 512, bytes(512), 1))
    assert log_position(data) == (term, index - 1)
    shutil.rmtree(data)
    assert log_position(data) is None


async def test_a_member_is_replaced_at_another_address(tmp_path):
    async with replicas(tmp_path, 3) as (first, second, moved):
        await acknowledge(moved, "1")
        await kill(moved)
        moved.swap_disk(None)
        moved.member = replace(moved.member, port=moved.member.port + 10)
        config = replace(first.config, coordinators=(first.member, second.member, moved.member))
        for replica in (moved, first, second):
            await kill(replica)
            replica.config = config
            await revive(replica)
        await kill(first)
        await acknowledge(second, "2")
        assert await held(moved) == ["1", "2"]


async def test_of_five_an_empty_member_rejoins_while_another_is_down(tmp_path):
    async with replicas(tmp_path, 5) as (first, second, _, emptied, down):
        await acknowledge(emptied, "1")
        await kill(emptied, down)
        emptied.swap_disk(None)
        await revive(emptied)
        await kill(first)
        await acknowledge(second, "2")
        assert await held(emptied) == ["1", "2"]
