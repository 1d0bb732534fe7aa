"""Links between nodes."""

from foresum.wire.accepting import accept
from foresum.wire.channel import Channel
from foresum.wire.flow import Carried
from foresum.wire.keeping import keep
from foresum.wire.link import WHILE_ALIVE, CountBytes, Handlers, Link, bulk, dial, listen
from foresum.wire.stream import Ping

__all__ = [
    "WHILE_ALIVE",
    "Carried",
    "Channel",
    "CountBytes",
    "Handlers",
    "Link",
    "Ping",
    "accept",
    "bulk",
    "dial",
    "keep",
    "listen",
]
