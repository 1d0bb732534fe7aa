"""Has every byte of some files read, outside a survey. See `Chunk.content`."""

import asyncio
import random
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import chain

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.reconcile import SLOWEST_BYTES_S, batches
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.table import Chunk, ReaderOptions, Table
from foresum.tables import Listed, replicas
from foresum.tables.erased import Identify
from foresum.tables.inspection import Findings, Inspect
from foresum.tables.parquet import proving
from foresum.tables.stores import s3, sums

FILES_A_VERSION, RETRY_SECONDS = 1024, 5.0
LEADERS_SECONDS = 120.0
"""For so long, other coordinators leave the reading to the table's leader."""


async def identified(
    workers: Workers, files: list[Listed], holders: Sequence[str], gives_way: bool = False
) -> list[Chunk]:
    """Those that can be read. Each has what the log says of it."""
    orders = _orders(files, holders, lambda paths, size: Identify(paths, gives_way, size))
    logged = {file.path: file.logged for file in files}
    found = await ask_each(workers, orders, list[Chunk], gives_way)
    return [replace(chunk, logged=logged[chunk.path]) for chunk in chain(*found)]


async def fill_in(
    entries: Entries,
    refresher: Refresher,
    first: Entry,
    delay: float | None = None,
) -> None:
    """The contents that surveys have put off.

    It lasts while a holder is absent. With no samples, footers are held to the rows too. Given
    a `delay`, nobody waits for it: it begins after so long, and gives way to jobs.
    """
    workers, read, false = refresher.looker.workers, dict[int, Chunk | None](), set[int]()
    proved: set[int] = set()
    while True:
        with suppress(Error):
            entry, _ = await entries.read(first.name)
            if entry is None or entry.lineage != first.lineage:
                return
            table = await refresher.table(entry)
            proves = not entry.samples and table.layout.format == "parquet"
            lacking = await asyncio.to_thread(_lacking, table, proves and delay is not None)
            if new := [
                now for c in lacking if (now := _as_read(c, read.get(c.id), c.id in proved)) != c
            ]:
                table = replicas.with_chunks(table, {chunk.id: chunk for chunk in new})
                is_false = pa.table({"is_disproved": [c.id in false for c in table.chunks]})
                corrected = await asyncio.to_thread(proving.corrected, table, is_false)
                async with refresher.turn(entry.name):
                    await refresher.amend(entry, corrected or table)
                continue
            if not (due := [chunk for chunk in lacking if chunk.stamps and chunk.id not in read]):
                return
            if delay:
                delay = await asyncio.sleep(delay, 0.0)
                continue
            near = [c for c in due if not c.holders or workers.live.keys() & _homes(c)]
            if near:  # at random, as each coordinator does this
                some = random.sample(near, min(len(near), FILES_A_VERSION))
                found = await _read(workers, table, some, proves, delay is not None)
                read, false, proved = read | found[0], false | found[1], proved | found[2]
                continue
        await asyncio.sleep(RETRY_SECONDS if workers.live else 0.2)


def _as_read(chunk: Chunk, found: Chunk | None, is_proved: bool) -> Chunk:
    if not (found and found.content) or chunk.content not in ("", found.content):
        return chunk
    is_unproved = chunk.is_unproved and not is_proved
    own = sums.with_deletes(found.sums, sums.of_deletes(chunk))
    return replace(chunk, content=found.content, sums=own, outline="", is_unproved=is_unproved)


def _lacking(table: Table, proves: bool) -> list[Chunk]:
    return [chunk for chunk in table.chunks if chunk.outline or (proves and chunk.is_unproved)]


def _homes(chunk: Chunk) -> tuple[str, ...]:
    return chunk.holders[: len(chunk.stamps)]


async def _read(
    workers: Workers, table: Table, chunks: Iterable[Chunk], proves: bool, gives_way: bool
) -> tuple[dict[int, Chunk | None], set[int], set[int]]:
    """What was read, which is None for a file that is gone or may have changed, the false footers,
    and all that were tried."""
    alike = defaultdict[tuple[str, ...], dict[str, Chunk]](dict)
    contents: dict[int, Chunk | None] = {}
    for chunk in chunks:
        alike[_homes(chunk)][chunk.path], contents[chunk.id] = chunk, None
    false, tried = set[int](), set[int]()
    for holders, own in alike.items():
        files, doubts = [Listed(c.path, c.size, 0) for c in own.values()], dict[str, int]()
        found, doubts = (
            await _proved(workers, files, holders, gives_way) if proves else ([], doubts)
        )
        unread = own.keys() - {now.path for now in found}
        found += await identified(
            workers, [f for f in files if f.path in unread], holders, gives_way
        )
        for now in found:
            old = own[now.path]
            is_untouched = s3.is_url(old.path) or now.stamps[0] in old.stamps
            if is_untouched and now.fingerprint == old.fingerprint:
                contents[old.id] = now
                tried.update([old.id] * (old.path in doubts))
                if count := doubts.get(old.path):
                    known = proving.distrusted(table.layout.shapes[old.shape])
                    false.update([old.id] * (count > len(known)))
    return contents, false, tried


async def _proved(
    workers: Workers, files: list[Listed], holders: Sequence[str], gives_way: bool
) -> tuple[list[Chunk], dict[str, int]]:
    """As `identified`, and by path how many columns' statistics are false."""
    order = Inspect([], reader=ReaderOptions(format="parquet"), is_only_proof=True, is_hashed=True)
    orders = _orders(
        files,
        holders,
        lambda paths, size: replace(order, paths=paths, gives_way=gives_way, reads=size),
    )
    chunks, doubts = list[Chunk](), dict[str, int]()
    for found in await ask_each(workers, orders, Findings, gives_way):
        doubts |= {path: sys.maxsize for path, f in found.flaws.items() if f == "falsely null"}
        for group in found.groups:
            for file, mark in zip(group.files, group.fingerprints, strict=True):
                chunk = Chunk(0, file.path, mark, file.size, stamps=(file.stamp,))
                chunk = replace(chunk, sums=group.sums.get(file.path, ""))
                chunks.append(replace(chunk, content=group.contents.get(file.path, "")))
                doubts[file.path] = len(proving.distrusted(group.shape))
    return chunks, doubts


def _orders(
    files: list[Listed], holders: Sequence[str], kind: Callable[[list[str], int], object]
) -> list[tuple[object, Sequence[str], float]]:
    return [
        (
            kind([file.path for file in some], size := sum(file.size for file in some)),
            holders,
            CALL_SECONDS + size / SLOWEST_BYTES_S,
        )
        for some in batches(files, len(files))
    ]
