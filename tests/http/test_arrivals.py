"""How a long request is dated around a stall, on a clock that only the test moves."""

import asyncio
import socket
import time
from math import inf
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web

from foresum.gateway.http import arrivals, server
from foresum.gateway.postgres.messages import Reader
from foresum.model.config import Limits
from foresum.model.errors import Refused

STALLED, WOKE = 100.0, 101.0


async def catch_up():
    for _ in range(5000):
        await asyncio.sleep(0)


@pytest.fixture
async def dated(monkeypatch):
    """The gateway has just woken. Gives the date of a request that is read a moment later."""
    clock = SimpleNamespace(now=STALLED)
    monkeypatch.setattr(arrivals, "time", SimpleNamespace(monotonic=lambda: clock.now))
    dates = arrivals.Arrivals()
    await catch_up()
    clock.now = WOKE
    dates.time_on(None, False)

    def dated(replied, received, body_bytes=1 << 16, headers=()):
        clock.now = WOKE + 0.1
        idle = [round((clock.now - at) * 1000) for at in (replied, received)]
        sock = SimpleNamespace(getsockopt=lambda *_: arrivals.IDLE_MILLISECONDS.pack(*idle))
        request = SimpleNamespace(
            method="PUT",
            task=asyncio.current_task(),
            headers=headers,
            body_exists=True,
            transport=SimpleNamespace(get_extra_info=lambda _: sock),
            content=SimpleNamespace(is_eof=lambda: False, total_bytes=body_bytes),
        )
        return pytest.approx(dates.time_of(request))

    return dated


async def test_one_that_may_have_filled_its_socket_is_as_old_as_the_stall(dated):
    assert dated(replied=50, received=WOKE + 0.1) == STALLED
    assert dated(replied=STALLED + 0.5, received=WOKE + 0.1) == STALLED + 0.5
    assert dated(replied=50, received=WOKE + 0.1, body_bytes=0, headers={"Expect"}) == STALLED


async def test_one_that_follows_a_reply_since_the_stall_is_new(dated):
    assert dated(replied=WOKE + 0.01, received=WOKE + 0.09) == WOKE + 0.09


async def test_a_head_that_is_ahead_of_its_body_has_filled_no_socket(dated):
    assert dated(replied=50, received=WOKE + 0.09, body_bytes=0) == WOKE + 0.09


async def test_one_that_comes_after_the_gateway_has_caught_up_is_new(dated):
    await catch_up()
    assert dated(replied=50, received=WOKE + 0.09) == WOKE + 0.09
    assert dated(replied=50, received=WOKE + 0.1, body_bytes=0, headers={"Expect"}) == WOKE + 0.1


async def test_one_that_waited_for_the_gateway_to_start_is_as_old_as_its_connection():
    idle = arrivals.IDLE_MILLISECONDS.pack(3000, 0)
    transport = SimpleNamespace(
        get_extra_info=lambda _: SimpleNamespace(getsockopt=lambda *_: idle)
    )
    assert arrivals.Arrivals().time_on(transport, is_long=True) <= time.monotonic() - 3


async def test_the_prompt_for_its_body_does_not_hide_when_it_connected(monkeypatch):
    monkeypatch.setattr(arrivals, "WAKING_TURNS", 1 << 60)
    monkeypatch.setattr(arrivals, "WAKING_SECONDS", inf)
    dates = []

    async def note(gate, request):
        dates.append(request[arrivals.ARRIVED])
        raise Refused("it has been dated")

    monkeypatch.setattr(server.Gate, "identify", note)
    config = SimpleNamespace(limits=Limits(), coordinators=[])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connecting = time.monotonic()
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        connected = time.monotonic()
        await asyncio.sleep(0.5)  # so that the head's time cannot pass for the connection's
        writer.write(
            b"PUT /v1/tables/t/rows HTTP/1.1\r\nHost: localhost\r\n"
            b"Expect: 100-continue\r\nContent-Length: 9\r\n\r\n"
        )
        await asyncio.sleep(0.2)
        runner = web.AppRunner(server.application(config, "c", None, Mock()))
        await runner.setup()
        await web.SockSite(runner, listener).start()
        assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        await reader.readline()
        writer.close()
        await runner.cleanup()
    assert connecting - 0.05 < dates[0] < connected + 0.1


async def test_postgres_messages_that_come_on_each_others_heels_share_a_date():
    dates = iter([1.0, 2.0])
    reader = Reader(SimpleNamespace(time_on=lambda *_: next(dates)))
    for turns, expected in (0, 1.0), (1, 1.0), (2, 1.0), (20, 2.0):
        for _ in range(turns):
            await asyncio.sleep(0)
        reader.feed_data(b"S")
        await reader.readexactly(1)
        assert reader.arrived == expected
