"""A worker's links to its peers."""

import asyncio
import socket
import sys

import pytest

from foresum.model.config import Config, Member
from foresum.model.messages.control import Drain
from foresum.wire import listen
from foresum.wire.stream import QUIET
from foresum.worker.network import links


@pytest.mark.parametrize(("kept_idle", "left"), [(600.0, 2), (0.05, 0)])
async def test_a_few_idle_links_are_kept_for_a_while(monkeypatch, kept_idle, left):
    for name, value in {"PEER_IDLE": 0.01, "KEPT_PEERS": 2, "KEPT_IDLE": kept_idle}.items():
        monkeypatch.setattr(links, name, value)
    servers = [await listen("127.0.0.1:0", {}, None) for _ in range(5)]
    own = links.Links(Config((Member("c"),)))
    dialled = [await own.peer(f"127.0.0.1:{s.sockets[0].getsockname()[1]}") for s in servers]
    async with asyncio.timeout(60):
        while sum(not link.closed.done() for link in dialled) > left:
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    assert sum(not link.closed.done() for link in dialled) == left
    for each in (*dialled, *servers):
        each.close()


@pytest.mark.skipif(sys.platform != "linux", reason="only there are links probed")
async def test_a_link_is_probed_often_only_while_it_is_in_use(monkeypatch):
    def quiet(link):
        sock = link._transport.get_extra_info("socket")
        return sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE)

    monkeypatch.setattr(links, "PEER_IDLE", 0.01)
    server = await listen("127.0.0.1:0", {Drain: lambda link, _: quiet(link)}, None, 99)
    own, address = links.Links(Config((Member("c"),))), server.sockets[0].getsockname()
    link = await own.peer(address := f"127.0.0.1:{address[1]}")
    assert quiet(link) == QUIET and await link.call(Drain(), int, 60) == 99
    async with asyncio.timeout(60):
        while quiet(link) != links.IDLE_QUIET:
            await asyncio.sleep(0.01)
    assert await own.peer(address) is link and quiet(link) == QUIET
    link.close()
    server.close()
