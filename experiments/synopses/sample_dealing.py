"""One pass of a sample build over 20,000 chunks and 1,000 throttled workers, which only sleep.

It compares the real dealer with equal shares, and takes about a minute.
"""

import asyncio
import random
import time
from collections import Counter
from functools import partial

from foresum.coordinator.pool.workers import Worker
from foresum.coordinator.synopses.build_tasks import RemoteTask, assign
from foresum.coordinator.synopses.paces import speed
from foresum.model.machine import STANDARD_POOL, Hello

CHUNKS, WORKERS, SECONDS = 20_000, 1000, 0.25

machines = [m for m, share in STANDARD_POOL.items() for _ in range(round(share * WORKERS))]
pool = {str(n): Worker(Hello(str(n), "", m), object()) for n, m in enumerate(machines)}
chance, names = random.Random(1), list(pool)


async def work(worker):
    await asyncio.sleep(SECONDS / speed(worker))


async def deal(tasks):
    """Gives the most CPU time that the event loop took in one turn."""
    dealing, longest = asyncio.create_task(assign(tasks, partial(dict, pool))), 0.0
    while not dealing.done():
        began = time.thread_time()
        await asyncio.sleep(0.001)
        longest = max(longest, time.thread_time() - began)
    return longest


def two_copies(weights):
    first = chance.choices(names, weights, k=CHUNKS)
    return [{*pair} for pair in zip(first, chance.choices(names, weights, k=CHUNKS), strict=True)]


print(f"ideal: {CHUNKS * SECONDS / sum(m.cpu for m in machines):.1f} s")
for name, holders in {
    "shared storage": [()] * CHUNKS,
    "two copies, placed evenly": two_copies(None),
    "two copies, placed by speed": two_copies([m.cpu for m in machines]),
}.items():
    shares = Counter(
        chance.choice(sorted(h)) if h else names[n % WORKERS] for n, h in enumerate(holders)
    )
    fixed = max(count * SECONDS / speed(pool[worker]) for worker, count in shares.items())
    start, cpu = time.monotonic(), time.process_time()
    longest = asyncio.run(deal([RemoteTask(work, only, seconds=SECONDS) for only in holders]))
    took, cpu = time.monotonic() - start, time.process_time() - cpu
    print(f"{name}: fixed shares {fixed:.1f} s; dealt {took:.1f} s, on {cpu:.1f} s of CPU")
    print(f"  the longest turn of the event loop took {longest:.2f} s")
