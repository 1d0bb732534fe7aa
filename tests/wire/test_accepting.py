import asyncio
import socket
from contextlib import ExitStack, closing

import uvloop

from foresum.wire import accept


def test_a_crowd_of_callers_is_let_in_within_a_few_turns_of_the_loop():
    transports = []

    class Greeter(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def turns_to_admit(crowd):
        with closing(await accept(Greeter, "127.0.0.1", 0, None)) as server, ExitStack() as stack:
            for _ in range(crowd):
                stack.enter_context(socket.create_connection(server.sockets[0].getsockname()))
            turns = 0
            while len(transports) < crowd and turns < 10 * crowd:
                await asyncio.sleep(0)
                turns += 1
            for transport in transports:
                own = transport.get_extra_info("socket")
                assert own.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
                transport.abort()
            return turns

    assert uvloop.run(turns_to_admit(120)) < 10
