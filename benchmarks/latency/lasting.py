"""Two costs that a fresh, small cluster hides, each measured on its real parts with no cluster.

    python -m benchmarks.latency.lasting [--chunks 20000] [--jobs 11000]

`expiry` is one pass over so many ended jobs, of which 10,000 are kept, on a lone coordinator's
ledger. `summaries` has a planner's executor take turns at a call that names a table, with 8 kB of
summaries a chunk, and one that names none, as a job's compile and finish do.
"""

import argparse
import asyncio
import inspect
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import pyarrow as pa

from foresum.blobs import Blobs, LocalBlobStore
from foresum.blobs.versions import Versions
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.retention import Retention
from foresum.executors import Executors
from foresum.ledger import Mirror
from foresum.ledger.sqlite import SqliteLedger
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.versions import reusable
from foresum.model.codec import encode
from foresum.model.config import Limits
from foresum.model.job import Job, Progress, Request
from foresum.model.table import Chunk, Column, Layout, Table

SUMMARY_BYTES, ROUNDS, TICK = 8000, 40, 0.002


def make(kind, *arguments, **newer):
    """Without the options that this checkout lacks."""
    known = inspect.signature(kind).parameters
    return kind(*arguments, **{name: value for name, value in newer.items() if name in known})


def table_of(count):
    chunks = [Chunk(id, f"/logs/{id}", str(id), 1, (), (id,)) for id in range(count)]
    dice = np.random.default_rng(0)
    summaries = pa.table({"sketch": [dice.bytes(SUMMARY_BYTES) for _ in chunks]})
    return Table("t", Layout("parquet", (Column("x", "BIGINT"),)), chunks, summaries, next_id=count)


def count_chunks(_engine, table=None):
    return table and len(table.summaries)


async def expiry(ledger, blobs, version, count):
    ended = encode(Progress("only", state="exact", ended=1.0))
    for first in range(0, count, 50):
        put = {}
        for id in map(str, range(first, first + 50)):
            job = Job(id, "ann", 0.0, Request("SELECT count(*) FROM t"), version, None)
            put |= {rules.JOB + id: encode(job), rules.PROGRESS + id: ended}
        await ledger.commit({}, put)
    store = JobStore(Mirror(ledger))
    retention = make(Retention, Limits(kept_seconds=0), store, blobs, is_leader=lambda: True)
    following = asyncio.create_task(store.mirror.run())
    await store.mirror.sync()
    await retention.read_roots()
    before, began, stall = await ledger.revision(), time.monotonic(), 0.0
    expiring = asyncio.create_task(retention.expire())
    while not expiring.done():
        asleep = time.monotonic()
        await asyncio.sleep(TICK)
        stall = max(stall, time.monotonic() - asleep - TICK)
    await expiring
    took, commits = time.monotonic() - began, await ledger.revision() - before
    following.cancel()
    assert len(store.jobs) == min(count, Limits().kept_jobs)
    print(f"expiry: longest stall {1000 * stall:.0f} ms, {took:.2f} s, {commits} commits")


async def summaries(executors, table):
    await executors.run(count_chunks, table, reused=reusable(table))
    began, cpu, sent = time.monotonic(), time.process_time(), 0
    for _ in range(ROUNDS):
        await executors.run(count_chunks)
        call = executors.start(count_chunks, table, reused=reusable(table))
        assert await call.result == len(table.chunks)
        sent += call.sent
    took, cpu = (1000 * s / ROUNDS for s in (time.monotonic() - began, time.process_time() - cpu))
    print(
        f"summaries: {took:.1f} ms a job, planner's CPU {cpu:.1f} ms, {sent // ROUNDS} bytes sent"
    )


async def measure(folder, executors, options):
    ledger = SqliteLedger(folder / "ledger.sqlite")
    blobs = Blobs(LocalBlobStore(folder / "blobs"), [], None)
    entries = Entries(ledger, blobs)
    version = await entries.store(table_of(options.chunks))
    assert await entries.write(Entry(name="t", table=version), 0)
    await expiry(ledger, blobs, version, options.jobs)
    with closing(executors):
        await summaries(executors, await Versions(blobs.get).load(version, Table))
    await ledger.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=int, default=20_000)
    parser.add_argument("--jobs", type=int, default=11_000, help="a multiple of 100")
    options, memory_mb = parser.parse_args(), Limits().planner_memory_mb
    with tempfile.TemporaryDirectory() as name:
        folder, half = Path(name), memory_mb // 2
        executors = make(Executors, folder / "spill", memory_mb, half, reused_bytes=half << 20)
        asyncio.run(measure(folder, executors, options))


if __name__ == "__main__":
    main()
