"""A disk is trusted only by the cluster that it belongs to, and only if it cannot be old."""

import asyncio

import pytest

from foresum.model.errors import Error
from tests.ledger.rig import insist, kill, recovered, replicas, revive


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


@pytest.mark.xfail(
    reason="a restarted disk cannot be told from an old one: journal/bug-live-majority-waits.md",
    raises=TimeoutError,
    strict=True,
)
async def test_a_member_restarts_while_another_is_dead(tmp_path):
    async with replicas(tmp_path, 3) as (restarted, _, dead):
        await kill(restarted, dead)
        restarted.start()
        await asyncio.wait_for(recovered(restarted), 8)
