"""A slow coordinator's gateways take their clients' queries to a quick coordinator.

A Postgres or plain HTTP client stays with the coordinator that it has reached. But any coordinator
answers for any job, so only the client's connection need stay on the slow machine. Writes stay too,
as their order rests on this machine's clock.
"""

import asyncio
import ssl
from contextlib import closing, suppress

from foresum.gateway.front import Front
from foresum.model.errors import Unavailable
from foresum.model.messages.service import AwaitDetour
from foresum.wire import Ping, dial

REST_SECONDS, SILENT_SECONDS = 0.25, 3.0


async def follow_detours(front: Front, tls: ssl.SSLContext | None) -> None:
    """Keep `front.detour` as the coordinator advises."""
    while True:
        with suppress(Unavailable):
            if address := await front.ask(AwaitDetour("")):
                await _take(front, address, tls)
        await asyncio.sleep(REST_SECONDS)


async def _take(front: Front, address: str, tls: ssl.SSLContext | None) -> None:
    with closing(await dial(address, front.handlers, tls)) as link:
        front.detour = link
        try:
            while not link.closed.done() and await front.ask(AwaitDetour(address)) == address:
                await link.call(Ping(), type(None), SILENT_SECONDS)
        finally:
            front.detour = None
