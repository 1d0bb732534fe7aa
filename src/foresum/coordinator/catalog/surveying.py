"""Asks the workers about a source's files, and makes a table of what they say.

The coordinator opens no file. Work on shared storage is cut into batches that idle workers take in
turn, so slow machines take fewer, and a late batch is given to a second worker too. Files on a
worker's own disk are inspected by that worker.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from typing import TypeVar

import pyarrow as pa

from foresum.coordinator.catalog.assigning import Errand, assign
from foresum.coordinator.workers import Worker, Workers
from foresum.engine import Engine
from foresum.model.errors import TableError, Unavailable
from foresum.model.table import Chunk, ReaderOptions, Table
from foresum.tables import (
    ON_WORKERS,
    SHARED,
    Findings,
    Hashed,
    HashWhole,
    Listed,
    ListFiles,
    ReadWhole,
    Survey,
)

T = TypeVar("T")

BATCH_FILES = 32
BATCH_TEXT_BYTES = 32 * 2**20
CALL_SECONDS = 60.0
SLOWEST_BYTES_S = 1e5


async def survey(
    workers: Workers,
    name: str,
    source: str,
    previous: Table | None,
    reader: ReaderOptions = ReaderOptions(),
) -> Table:
    """The table as its source now stands. Raises `Unavailable` if a needed worker is lost.

    `reader` is for a first version. Later ones are read as the `previous` was.
    """
    holders = list(workers.live) if source.startswith(ON_WORKERS) else [SHARED]
    only = {holder: [] if holder == SHARED else [holder] for holder in holders}
    listings = await _ask(
        workers, [(ListFiles(source), only[h], CALL_SECONDS) for h in holders], list[Listed]
    )
    if previous is None and not any(listings):
        raise TableError(f"there are no files at {source}")
    by_holder = dict(zip(holders, listings, strict=True))
    found = await asyncio.to_thread(Survey, name, by_holder, previous, source, reader)
    is_text, orders = found.format != "parquet", []
    for holder, files in found.wanted.items():
        sharers = max(1, len(only[holder] or workers.live))
        for batch in _batches(files, math.ceil(len(files) / sharers), is_text):
            reading = sum(file.size for file in batch) / SLOWEST_BYTES_S if is_text else 0
            orders.append((found.order(batch), only[holder], CALL_SECONDS + reading))
    findings = await _ask(workers, orders, Findings)

    for (_, sender, _), reply in zip(orders, findings, strict=True):
        found.receive(sender[0] if sender else SHARED, reply)
    doubted = await asyncio.to_thread(found.to_compare)
    hashing = [
        (HashWhole(c.path), [h], CALL_SECONDS + c.size / SLOWEST_BYTES_S) for h, c in doubted
    ]
    for (holder, _), hashed in zip(doubted, await _ask(workers, hashing, Hashed), strict=True):
        found.receive_hash(holder, hashed)
    return await asyncio.to_thread(lambda: found.table(Engine()))


async def read_whole(workers: Workers, table: Table) -> pa.Table:
    """All the rows of a small table."""
    by_holders: dict[tuple[str, ...], list[Chunk]] = defaultdict(list)
    for chunk in table.chunks:
        by_holders[chunk.holders].append(chunk)
    orders = [
        (ReadWhole(table.layout, chunks[start : start + BATCH_FILES]), holders, CALL_SECONDS)
        for holders, chunks in by_holders.items()
        for start in range(0, len(chunks), BATCH_FILES)
    ]
    return pa.concat_tables(await _ask(workers, orders, pa.Table))


async def await_workers(workers: Workers, names: Collection[str], seconds: float) -> set[str]:
    """Wait a while for these workers, and for at least one. Gives those still absent."""
    deadline = time.monotonic() + seconds
    while (absent := set(names) - workers.live.keys()) or not workers.live:
        if time.monotonic() > deadline:
            break
        await asyncio.sleep(0.05)
    if not workers.live:
        raise Unavailable("no worker is connected")
    return absent


def _batches(files: list[Listed], fair_share: int, is_text: bool) -> Iterator[list[Listed]]:
    batch: list[Listed] = []
    for file in files:
        batch.append(file)
        is_heavy = is_text and sum(member.size for member in batch) >= BATCH_TEXT_BYTES
        if is_heavy or len(batch) >= min(fair_share, BATCH_FILES):
            yield batch
            batch = []
    if batch:
        yield batch


async def _ask(
    workers: Workers, orders: Sequence[tuple[object, Sequence[str], float]], reply: type[T]
) -> list[T]:
    """The reply to each order: a message, who can answer it (if not just anyone) and how long."""
    replies: dict[int, T] = {}

    async def run(number: int, worker: Worker) -> None:
        message, _, seconds = orders[number]
        replies.setdefault(number, await worker.link.call(message, reply, seconds))

    errands = [Errand(partial(run, number), only) for number, (_, only, _) in enumerate(orders)]
    await assign(errands, lambda: dict(workers.live))
    for errand in errands:
        if isinstance(errand.error, Unavailable):
            who = " or ".join(errand.only) or "any worker"
            raise Unavailable(f"no answer about files from {who}: {errand.error}")
        if errand.error:
            raise errand.error
    return [replies[number] for number in range(len(orders))]
