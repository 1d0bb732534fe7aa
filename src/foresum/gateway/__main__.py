"""The program of a gateway process. Its coordinator starts it, and listens to its ticks."""

import asyncio
import gc
import logging
import os
import socket
import sys
from pathlib import Path

import uvloop
from msgspec import json

from foresum.gateway.front import Front, Tickets
from foresum.model.config import Config, Member
from foresum.system import TICK, forgo_pandas, log_as_json
from foresum.wire import dial
from foresum.wire.tls import node_context


async def main(config: Config, member: Member, blobs: Path, listeners: list[int]) -> None:
    """Returns when a link to the front closes."""
    from foresum.gateway.listening import serve  # this makes Arrow tables, which would load pandas

    tickets, tls = Tickets(), node_context(config.certificates, server=False)
    quick, bulk = [await dial(member.address, tickets.handlers, tls) for _ in range(2)]
    sockets = [socket.socket(fileno=number) for number in listeners]
    async with serve(config, member, Front(quick, bulk, tickets, blobs), sockets):
        gc.freeze()
        while not (quick.closed.done() or bulk.closed.done()):
            os.write(sys.stdout.fileno(), b".")
            await asyncio.sleep(TICK)


if __name__ == "__main__":
    kinds = tuple[Config, Member, int, str, list[int]]
    config, member, number, blobs, listeners = json.decode(sys.argv[1], type=kinds)
    forgo_pandas()
    log_as_json(f"{member.name}/gateway-{number}")
    try:
        uvloop.run(main(config, member, Path(blobs), listeners))
    except Exception:
        logging.getLogger(__package__).exception("the gateway has failed")
        sys.exit(1)
