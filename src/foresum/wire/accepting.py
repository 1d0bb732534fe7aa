"""Listening in a process whose event loop may be busy.

uvloop accepts one connection in each turn of its loop. Where turns are long, a crowd of callers
then waits until it gives up and calls again, and the queue never empties. So each connection that
the loop accepts brings in those that wait behind it.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from foresum.system import Background

BACKLOG = 4096
AT_ONCE = 64
"""Their handshakes all fall in one turn."""


async def accept(
    protocol: Callable[[], asyncio.BaseProtocol], host: str, port: int, tls: ssl.SSLContext | None
) -> asyncio.Server:
    loop, handshakes = asyncio.get_running_loop(), Background(is_vital=False)

    async def connect(caller: socket.socket) -> None:
        with suppress(OSError):
            await loop.connect_accepted_socket(protocol, caller, ssl=tls)

    def admit() -> asyncio.BaseProtocol:
        for listener in server.sockets:
            with suppress(OSError), listener.dup() as queue:
                for _ in range(AT_ONCE):
                    handshakes.start(connect(queue.accept()[0]))
        return protocol()

    server = await loop.create_server(
        admit, host, port, ssl=tls, backlog=BACKLOG, start_serving=False
    )
    await server.start_serving()
    return server
