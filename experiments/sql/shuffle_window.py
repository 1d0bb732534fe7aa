"""What the window costs a shuffle: 24 simulated nodes each fetch 4 MB from every other.

    python -m experiments.sql.shuffle_window

Six fetches run at once on each, as in a worker. The line alone would take 0.8 s.
"""

import asyncio
import random
from dataclasses import dataclass

from foresum.wire import bulk, dial, flow, listen
from simulation import operating
from simulation.network import Network, Process
from simulation.patching import patched
from simulation.world import World

NODES, SIZE = 24, 4 << 20


@dataclass
class Part:
    absent_bytes: int = 0


async def shuffle(node, others, ends):
    async def fetch(other):
        link = await dial(f"{other.host.address}:1", {}, None)
        async with turns:
            await link.call(Part(), Part)

    turns = asyncio.Semaphore(6)
    await listen(f"{node.host.address}:1", {Part: bulk(lambda *_: Part(SIZE))}, None)
    await asyncio.gather(*map(fetch, random.sample(others, len(others))))
    ends.append(node.world.now)


for delay in (0.0002, 0.002, 0.005):
    for window in (1, 4, 64):
        with operating.installed(), patched(flow, WINDOW=window << 20):
            world, ends = World(0), []
            world.delay, network = delay, Network(world, 125e6, 1)
            nodes = [Process(network, str(n), str(n)) for n in range(NODES)]
            for node in nodes:
                node.create_task(shuffle(node, [n for n in nodes if n is not node], ends))
            world.run(30)
        print(f"{delay * 1000} ms each way, window {window} MB: {max(ends):.2f} s", flush=True)
