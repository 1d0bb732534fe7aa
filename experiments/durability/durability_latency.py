"""What one acknowledgement costs, against putting the manifest in etcd itself.

    python -m experiments.durability.durability_latency

Three members share this process and one disk. A waiter on another member is timed too.
"""

import asyncio
import os
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from foresum.ledger import Mirror, SqliteLedger
from tests.ledger.rig import replicas


async def measure(name, step, repeats=200):
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        await step()
        times.append(1000 * (time.perf_counter() - began))
    tail = statistics.quantiles(times, n=20)[-1]
    print(f"{name:48} median {statistics.median(times):7.2f} ms, p95 {tail:7.2f} ms")


async def main(folder):
    sqlite = SqliteLedger(folder / "ledger.sqlite")
    await measure("SQLite commit", lambda: sqlite.commit({}, {"k": os.urandom(200)}))
    async with replicas(folder, 3) as (first, second, _):
        mirror = Mirror(second.ledger)
        following = asyncio.create_task(mirror.run())

        async def by_blob(size):
            blob = await first.blobs.put(os.urandom(size), "job")
            await mirror.reach(await first.ledger.commit({}, {"k": blob.encode()}))

        async def inline(size):
            await mirror.reach(await first.ledger.commit({}, {"k": os.urandom(size)}))

        await measure("linearizable read (sync)", mirror.sync)
        await measure("100 at once", lambda: asyncio.gather(*(mirror.sync() for _ in range(100))))
        gets = lambda: asyncio.gather(*(second.ledger.get("k") for _ in range(100)))  # noqa: E731
        await measure("100 at once, each its own etcd read", gets, 40)
        await measure("etcd commit", lambda: first.ledger.commit({}, {"k": b"v"}))
        await measure("5 kB blob on a majority", lambda: first.blobs.put(os.urandom(5000), "job"))
        for size in (5_000, 100_000):
            await measure(f"{size} B: blob, commit, seen elsewhere", lambda n=size: by_blob(n))
            await measure(f"{size} B: inside etcd, seen elsewhere", lambda n=size: inline(n))
        pages = [os.urandom(8 << 20) for _ in range(12)]
        puts = lambda: asyncio.gather(*(first.blobs.put(page, "job") for page in pages))  # noqa: E731
        await measure("12 pages of 8 MiB on a majority", puts, 5)
        following.cancel()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
