"""One port for every protocol, told apart by a connection's first byte.

A Postgres client opens with a length, whose first byte is zero. HTTP opens with a letter, and TLS
with 0x16. The byte is only peeked at, so each protocol gets its connection whole.
"""

import asyncio
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from math import inf
from pathlib import Path

from foresum.gateway.detour import follow_detours
from foresum.gateway.front import Front
from foresum.gateway.http import server
from foresum.gateway.identity import Identities
from foresum.gateway.postgres.server import Postgres
from foresum.model.config import Config, Member
from foresum.system import Background
from foresum.wire import tls

AT_ONCE = 16
"""Connections that are taken in one turn of the loop. The rest are left to other gateways."""
SILENT_SECONDS, REST_SECONDS = 60.0, 0.1
FEW, TURN_SECONDS_EACH = 4, 0.01
"""A gateway accepts a few callers in a turn, so that a crowd is shared evenly and its first jobs
run during the later handshakes. After a long turn it accepts one more for each so many seconds."""
Protocol = Callable[[], asyncio.BaseProtocol]


@asynccontextmanager
async def serve(
    config: Config, member: Member, front: Front, listeners: list[socket.socket]
) -> AsyncIterator[None]:
    context = None if config.certificates is None else _tls(Path(config.certificates))
    identities = Identities(config, front)
    postgres, tasks = Postgres(front, config.limits, context, identities), Background()

    async def admit(caller: socket.socket) -> None:
        try:
            await asyncio.wait_for(_readable(caller), SILENT_SECONDS)
            is_postgres = caller.recv(1, socket.MSG_PEEK) == b"\0"
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                postgres.protocol if is_postgres else http,
                caller,
                ssl=None if is_postgres else context,
            )
        except OSError:
            with suppress(OSError):
                caller.close()

    async def accept(listener: socket.socket) -> None:
        listener.setblocking(False)
        left_waiting = inf
        while True:
            await _readable(listener)
            waited, left_waiting = max(0.0, time.monotonic() - left_waiting), inf
            try:
                for _ in range(min(FEW + int(waited / TURN_SECONDS_EACH), AT_ONCE)):
                    (caller := listener.accept()[0]).setblocking(False)
                    postgres.chores.start(admit(caller))
                left_waiting = time.monotonic()
            except BlockingIOError:
                pass
            except OSError:  # such as too many open files
                await asyncio.sleep(REST_SECONDS)

    async with server.serve(config, member.name, front, identities) as http:
        tasks.start(identities.run())
        if len(config.coordinators) > 1:
            tasks.start(follow_detours(front, tls.node_context(config.certificates, server=False)))
        for listener in listeners:
            tasks.start(accept(listener))
        try:
            yield
        finally:
            tasks.cancel()
            postgres.chores.cancel()


async def _readable(sock: socket.socket) -> None:
    loop, ready, number = asyncio.get_running_loop(), asyncio.Event(), sock.fileno()
    loop.add_reader(number, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(number)


def _tls(folder: Path) -> ssl.SSLContext:
    """Clients show a token, not a certificate."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(folder / tls.CERTIFICATE, folder / tls.KEY)
    context.num_tickets = 0  # they are over half of a handshake, and good at one gateway only
    return context
