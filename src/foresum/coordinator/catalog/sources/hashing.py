"""Has every byte of some files read, outside a survey. See `Chunk.content`."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.sources.asking import CALL_SECONDS, ask_each
from foresum.coordinator.catalog.sources.refreshing import Refresher
from foresum.coordinator.catalog.sources.surveying import SLOWEST_BYTES_S, batches
from foresum.coordinator.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.table import Chunk
from foresum.tables import Listed, replicas
from foresum.tables.erased import Identify
from foresum.tables.inspection import needs_content
from foresum.tables.stores import s3

FILES_A_VERSION, RETRY_SECONDS = 1024, 5.0


async def identified(workers: Workers, files: list[Listed], holders: Sequence[str]) -> list[Chunk]:
    """Those that can be read. Each has what the log says of it."""
    orders = [
        (
            Identify([file.path for file in some]),
            holders,
            CALL_SECONDS + sum(file.size for file in some) / SLOWEST_BYTES_S,
        )
        for some in batches(files, len(files))
    ]
    found, logged = await ask_each(workers, orders, list[Chunk]), {f.path: f.logged for f in files}
    return [replace(chunk, logged=logged[chunk.path]) for chunk in chain(*found)]


async def fill_in(entries: Entries, refresher: Refresher, first: Entry) -> None:
    """The contents that an older release did not store. It lasts while a holder is absent."""
    workers, read = refresher.looker.workers, dict[int, str]()
    while True:
        with suppress(Error):
            entry, _ = await entries.read(first.name)
            if entry is None or entry.lineage != first.lineage:
                return
            table = await refresher.table(entry)
            lacking = [c for c in table.chunks if not c.content and needs_content(c.path, c.size)]
            if new := {c.id: replace(c, content=read[c.id]) for c in lacking if read.get(c.id)}:
                async with refresher.turn(entry.name):
                    await refresher.amend(entry, replicas.with_chunks(table, new))
                continue
            if not (due := [chunk for chunk in lacking if chunk.stamps and chunk.id not in read]):
                return
            near = [c for c in due if not c.holders or workers.live.keys() & _homes(c)]
            if near:  # at random, as each coordinator does this
                some = random.sample(near, min(len(near), FILES_A_VERSION))
                read |= await _contents(workers, some)
                continue
        await asyncio.sleep(RETRY_SECONDS if workers.live else 0.2)


def _homes(chunk: Chunk) -> tuple[str, ...]:
    return chunk.holders[: len(chunk.stamps)]


async def _contents(workers: Workers, chunks: Iterable[Chunk]) -> dict[int, str]:
    """Empty for a file that is gone or may have changed."""
    alike, contents = defaultdict[tuple[str, ...], dict[str, Chunk]](dict), dict[int, str]()
    for chunk in chunks:
        alike[_homes(chunk)][chunk.path], contents[chunk.id] = chunk, ""
    for holders, own in alike.items():
        files = [Listed(chunk.path, chunk.size, 0) for chunk in own.values()]
        for now in await identified(workers, files, holders):
            old = own[now.path]
            is_untouched = s3.is_url(old.path) or now.stamps[0] in old.stamps
            if is_untouched and now.fingerprint == old.fingerprint:
                contents[old.id] = now.content
    return contents
