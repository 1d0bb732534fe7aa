"""Machines' networks, and connections over them that behave as TCP's do.

Each machine sends and receives at one rate, and what is over that waits its turn, whichever link it
is on. A connection keeps order, holds what it cannot deliver while the path is cut, and closes if
that lasts. The product's own links run over these, with their credit and pieces.

A message crosses by reference, as stand-ins for state cannot be decoded. In its place goes a ticket
that is as long as the message would have been.
"""

import asyncio
import struct
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from types import SimpleNamespace
from typing import Any

import msgspec
import pyarrow as pa

from foresum.model import codec
from foresum.model.machine import Hello
from foresum.wire.flow import DEAD_AFTER
from simulation.world import Node, World, this_node

CLOSED = None
TICKET = struct.Struct("<Q")
PACKET, HEADERS = 1400, 90
"""Those of TCP, IP and TLS."""


@dataclass(eq=False)
class Host:
    address: str
    sends_until: float = 0.0
    receives_until: float = 0.0
    received: int = 0


class Network:
    def __init__(self, world: World, bytes_s: float, shrink: int) -> None:
        """State is taken to be `shrink` times smaller on the wire, which is quicker to play."""
        self.world, self.bytes_s, self.shrink = world, bytes_s, shrink
        self.listeners: dict[tuple[str, int], tuple[Process, Callable[[], Any]]] = {}
        self.hosts: dict[str, Host] = {}
        self.messages: dict[int, tuple[object, str]] = {}
        """By ticket, each that is on its way, and its sender."""
        self.ports = count(20_000)

    def host(self, name: str) -> Host:
        """Its address is a loopback one, which the product allows without certificates."""
        if name not in self.hosts:
            high, low = divmod(len(self.hosts) + 1, 256)
            self.hosts[name] = Host(f"127.1.{high}.{low}")
        return self.hosts[name]

    def arrival(self, size: int, source: Host, target: Host, now: float) -> float:
        if source is target:
            return now + self.world.latency() / 20
        size += HEADERS * (size // PACKET + 1)
        seconds, target.received = size / self.bytes_s, target.received + size
        source.sends_until = max(source.sends_until, now) + seconds
        target.receives_until = max(target.receives_until, now) + seconds
        return max(source.sends_until, target.receives_until) + self.world.latency()


class Process(Node):
    """A node that has sockets."""

    def __init__(self, network: Network, name: str, host: str) -> None:
        super().__init__(network.world, name)
        self.network, self.host = network, network.host(host)
        self.ends: dict[End, None] = {}
        self.is_silent = False
        """Whether its machine has lost power, so that nothing refuses a connection."""

    async def run_in_executor(self, _: object, call: Callable[[], object]) -> object:
        """There are no threads."""
        return call()

    def sent(self, message: object) -> None:
        """Told of each message."""

    def heard(self, message: object) -> None:
        """Likewise, before its handler."""

    def kill(self, *, quietly: bool = False) -> None:
        """Quietly is a loss of power, which the other ends learn of only by a timeout."""
        ends, self.ends, self.is_silent = self.ends, {}, quietly
        for end in ends:
            end.is_open = False
            if quietly:
                end.far.node.later(DEAD_AFTER, end.far.abort)
            else:
                end.post(CLOSED)
        super().kill()

    async def create_connection(
        self, protocol: Callable[[], Any], host: str, port: int, ssl: None
    ) -> tuple["End", Any]:
        while True:
            await asyncio.sleep(2 * self.world.latency())
            other, accept = self.network.listeners.get((host, port), (None, None))
            if other is None or self.world.connects(self.name, other.name):
                if other and accept and other.is_alive:
                    break
                if not (other and other.is_silent and self.world.nodes[other.name] is other):
                    raise ConnectionRefusedError
            await asyncio.sleep(1.0)
        near, far = End(self), End(other)
        near.far, far.far = far, near
        near.post(accept)
        return near, near.open(protocol)


class End:
    """One end of a connection: an asyncio transport."""

    far: "End"

    def __init__(self, node: Process) -> None:
        self.node, self.is_open = node, True
        self._protocol: Any = None
        self._arrival = 0.0
        self._stuck: list[object] = []
        node.ends[self] = None

    def open(self, protocol: Callable[[], Any]) -> Any:
        self._protocol = protocol()
        self._protocol.connection_made(self)
        return self._protocol

    def get_extra_info(self, name: str) -> object:
        ends = {
            "sockname": (self.node.host.address, 0),
            "peername": (self.far.node.host.address, 0),
        }
        return name == "sslcontext" or ends.get(name)

    def get_write_buffer_size(self) -> int:
        return 0

    def is_closing(self) -> bool:
        return not self.is_open

    def writelines(self, frames: list[bytes]) -> None:
        self.post(b"".join(frames))

    def abort(self) -> None:
        if self.is_open:
            self.post(CLOSED)
            self.is_open = False
            del self.node.ends[self]
            if self._protocol:
                self.node.call_soon(self._protocol.connection_lost, None)

    def post(self, data: object) -> None:
        node, far, world = self.node, self.far, self.node.world
        if self._stuck or (node.name, far.node.name) in world.cuts:
            if not self._stuck:
                world.after(0.2, None, self._retransmit, world.now + DEAD_AFTER)
            self._stuck.append(data)
        else:
            size = len(data) if isinstance(data, bytes) else 0
            arrival = node.network.arrival(size, node.host, far.node.host, world.now)
            self._arrival = max(self._arrival + 1e-9, arrival + node.time() - world.now)
            world.after(self._arrival - world.now, far.node, far._deliver, data)

    def _deliver(self, data: Any) -> None:
        if data is CLOSED:
            self.abort()
        elif self.is_open and isinstance(data, bytes):
            self._protocol.data_received(data)
        elif self.is_open:
            self.open(data)

    def _retransmit(self, give_up: float) -> None:
        world = self.node.world
        if (self.node.name, self.far.node.name) not in world.cuts:
            stuck, self._stuck = self._stuck, []
            for data in stuck:
                self.post(data)
        elif world.now < give_up:
            world.after(0.2, None, self._retransmit, give_up)
        else:
            for end in (self, self.far):
                end.node.later(0.0, end.abort)


async def accept(protocol: Callable[[], Any], host: str, port: int, _: None) -> object:
    node: Process = this_node()
    address = host, port or next(node.network.ports)
    node.network.listeners[address] = node, protocol
    listener = SimpleNamespace(getsockname=lambda: address)
    return SimpleNamespace(sockets=[listener], close=lambda: None)


def _flatten(value: object) -> object:
    return None if isinstance(value, range) else codec._flatten(value)


_encode = msgspec.msgpack.Encoder(enc_hook=_flatten).encode


def encode(message: object) -> bytes:
    node: Process = this_node()
    network, number = node.network, next(node.world.numbers)
    network.messages[number] = message, node.name
    node.sent(message)
    size = len(_encode(message)) + _stood_in_for(message) // network.shrink
    return TICKET.pack(number).ljust(size, b"\0")


def decode(ticket: memoryview, _: object) -> object:
    node: Process = this_node()
    message, sender = node.network.messages[number := TICKET.unpack_from(ticket)[0]]
    # A tunnel may greet a planner, and say that it drains, and then do so again to a new end.
    if not (isinstance(message, Hello) or getattr(message, "draining", False)):
        del node.network.messages[number]
    if node.world.trace is not None and message is not None:
        node.world.log(sender, ">", node.name, repr(message))
    node.heard(message)
    return message


def _stood_in_for(message: Any) -> int:
    """The bytes of the state in a message that is not really there."""
    task = getattr(message, "task", None)
    parts = [*getattr(message, "outcomes", ()), *getattr(task, "runs", ())]
    parts += [run for part in parts if (run := getattr(part, "run", None))]
    tables = [getattr(part, name, None) for part in parts for name in ("state", "moments", "table")]
    tables += getattr(task, "tables", ())
    absent = sum(t.nbytes for t in tables if t is not None and not isinstance(t, pa.Table))
    return int(absent + getattr(message, "absent_bytes", 0))
