"""A link that is dialled again for ever, without adding to the trouble that broke it.

A node that loses a thousand links at once must not get a thousand handshakes at once. Each caller
knows how many links the other end had, and picks its moment at random in a time to suit. A dial
that is refused costs the other end nothing. Any other is paid for from a budget for the whole
process, so links that keep breaking are retried at a fixed rate, however many they are.
"""

import asyncio
import logging
import random
import ssl
from collections.abc import Awaitable, Callable

from foresum.model.errors import Error
from foresum.wire.flow import this_flow
from foresum.wire.link import Handlers, Link, dial

FIRST_PAUSE, LONGEST_PAUSE = 0.02, 1.0
HANDSHAKE = 0.001
"""About what one costs the listener, with TLS."""
REDIAL_GAP, SAVED_REDIALS = 0.5, 32
log = logging.getLogger(__name__)


async def keep(
    address: str,
    handlers: Handlers,
    tls: ssl.SSLContext | None,
    use: Callable[[Link], Awaitable[None]],
    refused: set[str] | None = None,
) -> None:
    """`use` is called with each new link, and returns or raises an `Error` when done with it.

    The address is in `refused` for as long as nothing listens there.
    """
    refused = set() if refused is None else refused
    loop, pause = asyncio.get_running_loop(), FIRST_PAUSE
    while True:
        link, crowd, is_free = None, 0, False
        try:
            link = await dial(address, handlers, tls)
            opened = loop.time()
            refused.discard(address)
            await use(link)
        except Error as error:
            is_free = isinstance(error.__cause__, ConnectionRefusedError)
        finally:
            if link:
                link.close()
        (refused.add if is_free else refused.discard)(address)
        if link:
            log.info("lost the link to %s", address)
            crowd = link.their_links
            if loop.time() - opened > LONGEST_PAUSE:
                pause = FIRST_PAUSE
        wait = pause * random.uniform(0.5, 1) + random.uniform(0, crowd * HANDSHAKE)
        await asyncio.sleep(wait if is_free else wait + _pay(loop.time()))
        pause = min(pause * 1.5, LONGEST_PAUSE)


def _pay(now: float) -> float:
    """Returns how long to wait until the budget allows one more."""
    flow = this_flow()
    flow.redials_paid = max(flow.redials_paid, now - SAVED_REDIALS * REDIAL_GAP) + REDIAL_GAP
    return max(0.0, flow.redials_paid - now)
