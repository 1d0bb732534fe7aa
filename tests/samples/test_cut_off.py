"""A build on a pool in which one worker reaches the coordinator, and no other worker."""

from functools import partial

import pytest

from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.build_workers import Crew, Troubles
from foresum.model.errors import Unavailable
from foresum.synopses.bundles import Bundler
from tests.samples.lab import assert_whole
from tests.samples.test_pool import Host, pool  # noqa: F401


@pytest.mark.parametrize("cut", "ac")
async def test_the_others_do_its_part(pool, cut):  # noqa: F811
    async def peer(host, address):
        if (host.name == cut) != (address == pool.workers.live[cut].hello.address):
            raise Unavailable("no route")
        return await Host.peer(host, address)

    for host in pool.hosts.values():
        host.peer = partial(peer, host)
    assert_whole(await pool.build(), list(range(8)))


async def test_bundles_wait_for_a_worker_when_the_last_has_left(lab, monkeypatch):
    monkeypatch.setattr("foresum.coordinator.synopses.build_tasks.NO_WORKER_SECONDS", 0.0)
    table, crew = lab.fill(64, rows=10), Crew(Workers(), Troubles())
    assert not await crew.for_bundles(Bundler(table), table.chunks, bool, list, list, print)
