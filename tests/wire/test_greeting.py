"""Nodes of different releases refuse each other, and say why."""

import asyncio
from contextlib import closing

import pytest
from msgspec import Struct

from foresum.model.codec import encode
from foresum.model.errors import Unavailable
from foresum.wire import WHILE_ALIVE, Ping, dial, listen, stream


class Order(Struct):
    pass


def frame(message, number=0):
    return b"".join(stream.frame(type(message).__name__.encode(), number, encode(message)))


@pytest.mark.parametrize(("opening", "theirs"), [(frame(Ping(99)), 99), (b"", 1)])
async def test_a_caller_of_another_release_is_not_obeyed(opening, theirs, caplog):
    obeyed = []
    handlers = {Order: lambda _, order: obeyed.append(order)}
    with closing(await listen("127.0.0.1:0", handlers, None)) as server:
        reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
        with closing(writer):
            writer.write(opening + frame(Order(), 1) + frame(Order(), 2))
            assert (await reader.read()).startswith(frame(Ping(stream.PROTOCOL)))
    assert not obeyed
    assert f"speaks protocol {theirs}, and this one {stream.PROTOCOL}" in caplog.text


async def test_a_call_to_another_release_fails_with_the_reason():
    async def greet(reader, writer):
        with closing(writer):
            writer.write(frame(Ping(98)))
            await reader.read()

    with closing(await asyncio.start_server(greet, "127.0.0.1", 0)) as server:
        other = await dial(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", {}, None)
        with pytest.raises(Unavailable, match=r"protocol 98.*same release"):
            await other.call(Order(), type(None), WHILE_ALIVE)
