"""This coordinator's gateways: the socket that they share, and their processes.

The front process listens, and its gateways accept. So the port stays open while one is replaced,
and a paused one takes no new connection. On a machine with no core to spare there is no process,
and the same code runs in the front.

A gateway ticks on a pipe. One that has fallen silent is killed, which frees its clients at once,
unless it is only waiting for a core: replacing it then would add to the load that starved it.
"""

import asyncio
import logging
import socket
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil
from msgspec import json

from foresum.gateway.front import Front, Shortcircuit, Tickets
from foresum.gateway.listening import serve
from foresum.model.config import Config, Member
from foresum.system import TICK, child, state_of, usable_cores, wait_for
from foresum.wire import Handlers
from foresum.wire.accepting import BACKLOG

PROGRAM = "foresum.gateway"
CORES_KEPT, CORES_EACH = 2, 2
HUNG = 60.0
log = logging.getLogger(__name__)


def gateways_for(cores: int, planners: int) -> int:
    """One gateway can bring in more jobs than one planner and its executors can run."""
    return min(max(0, cores - CORES_KEPT) // CORES_EACH, planners)


@contextmanager
def listening(member: Member) -> Iterator[list[socket.socket]]:
    """A socket for each address that the host's name has."""
    found = socket.getaddrinfo(member.host, member.port, type=socket.SOCK_STREAM)
    with ExitStack() as stack:
        yield [
            stack.enter_context(socket.create_server(address, family=family, backlog=BACKLOG))
            for family, address in dict.fromkeys((each[0], each[4]) for each in found)
        ]


class Gateways:
    def __init__(self, config: Config, member: Member, blobs: Path) -> None:
        self._config, self._member, self._blobs = config, member, blobs
        self._count = (
            gateways_for(usable_cores(), config.planners)
            if config.gateways is None
            else config.gateways
        )

    async def run(self, listeners: list[socket.socket], handlers: Handlers) -> None:
        if not self._count:
            tickets = Tickets()
            line = Shortcircuit(handlers, Shortcircuit(tickets.handlers))
            front = Front(line, line, tickets, self._blobs)
            async with serve(self._config, self._member, front, [s.dup() for s in listeners]):
                await asyncio.Future()
        async with asyncio.TaskGroup() as supervisors:
            for number in range(self._count):
                supervisors.create_task(self._supervise(number, [s.fileno() for s in listeners]))

    async def _supervise(self, number: int, files: list[int]) -> None:
        arguments = json.encode((self._config, self._member, number, str(self._blobs), files))
        command = sys.executable, "-P", "-m", PROGRAM, arguments.decode()
        while True:
            rest = asyncio.create_task(asyncio.sleep(1.0))  # between starts, should they all fail
            async with child(
                *command, yields=0.5, stdout=asyncio.subprocess.PIPE, pass_fds=files
            ) as process:
                assert process.stdout is not None
                await _watch(process.pid, process.stdout)
            log.warning("gateway %d ended with code %s", number, process.returncode)
            await rest


async def _watch(pid: int, ticks: asyncio.StreamReader) -> None:
    """Returns when the gateway has ended, been stopped or hangs. A pause here accuses nobody."""
    silence = 0.0
    while not ticks.at_eof() and silence < HUNG:
        try:
            await wait_for(ticks.read(4096), 2 * TICK)
            silence = 0.0
        except TimeoutError:
            silence += 2 * TICK
            if silence > 2 * TICK and state_of(pid) == psutil.STATUS_STOPPED:
                return
