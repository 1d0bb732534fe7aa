"""Links between nodes."""

from foresum.wire.accepting import accept
from foresum.wire.channel import Channel
from foresum.wire.link import Handlers, Link, Ping, dial, listen

__all__ = ["Channel", "Handlers", "Link", "Ping", "accept", "dial", "listen"]
