"""Time small messages on the link between a busy relay and a busy planner.

Both ends share one loop, each of whose turns takes `TURN`. The relay has as many other links as a
worker has after a build. A crowd's orders go down at once. Small results come up among large ones.
"""

import asyncio
import time
from itertools import product

import numpy as np
from msgspec import Struct

from foresum.wire import Link, Ping, accept
from foresum.wire.flow import WINDOW, WORKER_WINDOW, Allowances, Flow

TURN, RELAY_LINKS, PLANNER_LINKS = 0.005, 200, 64
ORDERS, ORDER_BYTES = 500, 4_000
RESULTS, SMALL_BYTES, LARGE_BYTES, LARGE_EVERY = 500, 2_000, 500_000, 10


class Note(Struct):
    sent: float
    body: bytes


def flow_of(links, window):
    flow = Flow()
    flow.links, flow.local = links, Allowances(window)
    return flow


async def busy():
    while True:
        time.sleep(TURN)
        await asyncio.sleep(0)


async def play(is_trunk, may_pass):
    down, up, planners = [], [], []

    def link(delays, **options):
        def take(_, note):
            delays.append((time.monotonic() - note.sent, len(note.body)))

        return Link({Note: take}, **options)

    def planner():
        planners.append(link(up, flow=flow_of(PLANNER_LINKS, WINDOW)))
        return planners[0]

    def send(link, series, size):
        note = Note(time.monotonic(), bytes(size))
        link.gather_in(series, note) if may_pass else link.gather(note)
        link.flush()

    server = await accept(planner, "127.0.0.1", 0, None)
    _, relay = await asyncio.get_running_loop().create_connection(
        lambda: link(down, is_dialled=True, flow=flow_of(RELAY_LINKS, WORKER_WINDOW)),
        *server.sockets[0].getsockname(),
    )
    if is_trunk:
        relay.make_trunk()
    await relay.call(Ping(), type(None))
    load = asyncio.create_task(busy())
    for number in range(ORDERS):
        send(planners[0], str(number % 32), ORDER_BYTES)
    for number in range(RESULTS):
        is_large = not number % LARGE_EVERY
        send(relay, "cell" if is_large else str(number % 32), LARGE_BYTES * is_large or SMALL_BYTES)
        if not number % 5:
            await asyncio.sleep(0)
    while len(down) + len(up) < ORDERS + RESULTS:
        await asyncio.sleep(0.01)
    load.cancel()
    relay.close()
    server.close()
    kinds = {"orders": ORDER_BYTES, "small results": SMALL_BYTES, "large results": LARGE_BYTES}
    for kind, size in kinds.items():
        p50, p95 = np.percentile([s for s, own in down + up if own == size], [50, 95])
        print(f"trunk {is_trunk}, passing {may_pass}: {kind} p50 {p50:.3f} s, p95 {p95:.3f} s")


if __name__ == "__main__":
    for options in product((False, True), repeat=2):
        asyncio.run(play(*options))
