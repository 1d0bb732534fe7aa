"""Asks the workers about a source's files, and makes a table of what they say.

The coordinator opens no file. Work on shared storage is cut into batches that idle workers take in
turn, so slow machines take fewer, and a late batch is given to a second worker too. Files on a
worker's own disk are inspected by that worker.
"""

import asyncio
import math
import posixpath
import random
import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple, TypeVar

import pyarrow as pa

from foresum.coordinator.catalog.assigning import Errand, assign
from foresum.coordinator.workers import Worker, Workers
from foresum.engine import Engine
from foresum.model.entry import Places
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
    s3,
)
from foresum.tables.mounts import CheckFolders, Folders

T = TypeVar("T")

BATCH_FILES = 32
BATCH_TEXT_BYTES = 32 * 2**20
CALL_SECONDS = 60.0
SLOWEST_BYTES_S = 1e5
WORKER_WAIT_SECONDS = 5.0
QUICK_SECONDS, RACED = 2.0, 3


class Surveyed(NamedTuple):
    table: Table
    places: Places
    left_out: list[str]
    """The changes to its files that could not be taken, and why."""
    unsure: list[str]
    """The ways in which its files may have changed, for all that is known."""

    @property
    def problem(self) -> str | None:
        return in_brief(self.left_out + self.unsure, "; ") or None


class Differences(NamedTuple):
    """Paths."""

    changed: list[str]
    missing: list[str]
    new: list[str]


async def survey(workers: Workers, name: str, source: str, reader: ReaderOptions) -> Surveyed:
    """A table's first version. Raises `Unavailable` if a needed worker is lost."""
    listings = await _list(workers, source)
    if not any(listings.values()):
        raise TableError(f"there are no files at {source}")
    folders = await _check_folders(workers, source, listings, {}, Places())
    found = await asyncio.to_thread(Survey, name, listings, None, source, reader)
    places = Places(sorted(listings), {h: reply.identities for h, reply in folders.items()})
    return Surveyed(await _inspect(workers, found), places, [], [])


async def resurvey(
    workers: Workers,
    source: str,
    previous: Table,
    places: Places,
    forget_absent: bool,
    still_listed: Collection[str],
) -> Surveyed:
    """The table as its source now stands, as far as that can be known.

    The files of absent workers, and those under an empty mount point, stay in it unless they are
    to be forgotten. Workers that are `still_listed` are not missed.
    """
    held = await asyncio.to_thread(_as_listings, previous)
    await await_workers(workers, held.keys() - {SHARED} if forget_absent else ())
    listings = await _list(workers, source)
    folders = await _check_folders(workers, source, listings, {} if forget_absent else held, places)
    left_out = await asyncio.to_thread(_keep_unmounted, listings, held, folders)
    if forget_absent:
        listed, unsure = set(listings), []
        listings |= {holder: [] for holder in held.keys() - listed}
    else:
        listed = {*listings, *still_listed}
        absent = held.keys() - listed
        unsure = [f"its last refresh could not list {in_brief(absent)}"] if absent else []
    found = await asyncio.to_thread(Survey, previous.name, listings, previous, source)
    table = await _inspect(workers, found)
    identities = {h: noted for h, noted in places.folders.items() if h not in listings}
    identities |= {holder: reply.identities for holder, reply in folders.items()}
    places = Places(sorted(listed), identities)
    return Surveyed(table, places, left_out + found.left_out, unsure + found.unsure)


async def differences(workers: Workers, source: str, table: Table) -> Differences:
    """A quick look at a small table's files: one copy of each, by size and stamp."""
    live = workers.live
    wanted: dict[str, list[str]] = defaultdict(list)
    for chunk in table.chunks:
        holder = next((h for h in chunk.holders if h in live), None) if chunk.holders else SHARED
        if holder is None or not live:
            raise Unavailable(f"no worker that can read {chunk.path} is connected")
        wanted[holder].append(chunk.path)
    listings = await asyncio.gather(*(_list_soon(workers, source, holder) for holder in wanted))
    held, found = _as_listings(table), Differences([], [], [])
    for (holder, paths), listing in zip(wanted.items(), listings, strict=True):
        then, now = ({file.path: file for file in files} for files in (held[holder], listing))
        found.changed.extend(path for path in paths if now.get(path, then[path]) != then[path])
        found.missing.extend(path for path in paths if path not in now)
        found.new.extend(now.keys() - {chunk.path for chunk in table.chunks})
    return found


def in_brief(items: Collection[str], separator: str = ", ", most: int = 3) -> str:
    rest = [f"and {len(items) - most} more"] if len(items) > most else []
    return separator.join(sorted(items)[:most] + rest)


async def _list(workers: Workers, source: str) -> dict[str, list[Listed]]:
    holders = list(workers.live) if source.startswith(ON_WORKERS) else [SHARED]
    orders = [(ListFiles(source), _only(holder), CALL_SECONDS) for holder in holders]
    return dict(zip(holders, await _ask(workers, orders, list[Listed]), strict=True))


async def _list_soon(workers: Workers, source: str, holder: str) -> list[Listed]:
    """A submit waits for it. So on shared storage a few workers are asked, and the first counts."""
    names = [name for name in _only(holder) or workers.live if name in workers.live]
    calls = [
        asyncio.ensure_future(
            workers.live[name].link.call(ListFiles(source), list[Listed], QUICK_SECONDS)
        )
        for name in random.sample(names, min(len(names), RACED))
    ]
    try:
        for call in asyncio.as_completed(calls):
            with suppress(Unavailable):
                return await call
        raise Unavailable("no worker listed them in time")
    finally:
        for task in calls:
            task.cancel()


def _as_listings(table: Table) -> dict[str, list[Listed]]:
    """What its holders would list if nothing had changed."""
    listings = defaultdict(list)
    for chunk in table.chunks:
        for holder, stamp in zip(chunk.holders or [SHARED], chunk.stamps, strict=True):
            listings[holder].append(Listed(chunk.path, chunk.size, stamp))
    return dict(listings)


async def _check_folders(
    workers: Workers,
    source: str,
    listings: Mapping[str, list[Listed]],
    held: Mapping[str, list[Listed]],
    places: Places,
) -> dict[str, Folders]:
    if s3.is_url(source):
        return {}
    orders = []
    for holder, files in listings.items():
        now, before = ({_folder(file) for file in some} for some in (files, held.get(holder, [])))
        order = CheckFolders(sorted(now), sorted(before - now), places.folders.get(holder, {}))
        orders.append((order, _only(holder), CALL_SECONDS))
    return dict(zip(listings, await _ask(workers, orders, Folders), strict=True))


def _keep_unmounted(
    listings: dict[str, list[Listed]],
    held: Mapping[str, list[Listed]],
    folders: Mapping[str, Folders],
) -> list[str]:
    """List again the files that are under an empty mount point and nowhere else. Says which."""
    seen, problems = {file.path for files in listings.values() for file in files}, set()
    for holder, reply in folders.items():
        for file in held[holder] if reply.unmounted else ():
            if file.path not in seen and (mount := reply.unmounted.get(_folder(file))):
                listings[holder].append(file)
                problems.add(
                    f"{mount}{f' on {holder}' if holder else ''} is empty, as if its disk were not "
                    "mounted (if its files are gone for good, refresh with forget_absent)"
                )
    return sorted(problems)


def _folder(file: Listed) -> str:
    return posixpath.dirname(file.path) or "."


def _only(holder: str) -> list[str]:
    return [] if holder == SHARED else [holder]


async def _inspect(workers: Workers, found: Survey) -> Table:
    is_text, orders = found.format != "parquet", []
    for holder, files in found.wanted.items():
        sharers = max(1, len(_only(holder) or workers.live))
        for batch in _batches(files, math.ceil(len(files) / sharers), is_text):
            reading = sum(file.size for file in batch) / SLOWEST_BYTES_S if is_text else 0
            orders.append((found.order(batch), _only(holder), CALL_SECONDS + reading))
    findings = await _ask(workers, orders, Findings)

    for (_, sender, _), reply in zip(orders, findings, strict=True):
        found.receive(sender[0] if sender else SHARED, reply)
    doubted = await asyncio.to_thread(found.to_compare)
    hashing = [
        (HashWhole(f.path), [h], CALL_SECONDS + f.size / SLOWEST_BYTES_S) for h, f in doubted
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


async def await_workers(workers: Workers, names: Collection[str]) -> set[str]:
    """Wait a while for these workers, and for at least one. Gives those still absent."""
    deadline = time.monotonic() + WORKER_WAIT_SECONDS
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
