"""Blocks of loopback ports that stay ours while a node is down.

A coordinator listens on several consecutive TCP ports and must find them free when it restarts.
Blocks lie below the range that the kernel gives to outgoing connections. A block is reserved by
binding the UDP port of its first number: every local cluster sees that, whoever runs it, and the
kernel releases it however the holder dies.
"""

import random
import socket

FIRST, LAST, BLOCK = 10_100, 32_000, 20
"""Browsers refuse port 10080, and none above it."""


def reserve(port: int) -> socket.socket | None:
    """A hold on the block that starts at `port`, unless some of it is in use."""
    hold = socket.socket(type=socket.SOCK_DGRAM)
    try:
        hold.bind(("127.0.0.1", port))
        for number in range(port, port + BLOCK):
            socket.create_server(("127.0.0.1", number)).close()
    except OSError:
        hold.close()
        return None
    return hold


def reserve_any() -> socket.socket | None:
    starts = range(FIRST, LAST, BLOCK)
    shuffled = random.SystemRandom().sample(starts, len(starts))  # whatever seed the user has set
    return next(filter(None, map(reserve, shuffled)), None)
