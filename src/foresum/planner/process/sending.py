"""A snapshot's way from a planner to its coordinator.

A manifest is one frame and one blob, and the front process holds several copies of it while it is
stored. So the rows of a large exact answer go first, a page at a time, as those from workers do.

A planner ends with its coordinator, so it waits for one that is only paused however long that is.
"""

import asyncio
from collections.abc import Callable
from math import ceil

import pyarrow as pa
from msgspec.structs import replace

from foresum.fold.paging import PAGE_BYTES
from foresum.model.codec import table_to_bytes
from foresum.model.errors import Fenced, Unavailable
from foresum.model.messages.control import Publish, PutPage
from foresum.model.snapshot import Page
from foresum.wire import WHILE_ALIVE, Link

RETRY_SECONDS = 0.2


async def publish(link: Link, order: Publish, is_wanted: Callable[[], bool]) -> None:
    """Returns once the snapshot is acknowledged."""
    manifest, answer = order.manifest, order.manifest.answer
    if manifest.exact and (size := answer.cells.nbytes) > 2 * PAGE_BYTES:
        cells, length = answer.cells, ceil(len(answer.cells) * PAGE_BYTES / size)
        pages = [
            await put_page(link, manifest.job, cells.slice(start, length), is_wanted)
            for start in range(0, len(cells), length)
        ]
        none = pa.Table.from_batches([], cells.schema)  # `empty_table` fails for a union
        paged = replace(answer, cells=none, pages=pages + answer.pages)
        order = replace(order, manifest=replace(manifest, answer=paged))
    await link.begin_call(order, type(None))


async def put_page(link: Link, job: str, rows: pa.Table, is_wanted: Callable[[], bool]) -> Page:
    data = table_to_bytes(rows)
    while is_wanted():
        try:
            return Page(
                await link.call(PutPage(job, data, None), str, WHILE_ALIVE), len(rows), len(data)
            )
        except Unavailable:  # there is no quorum, which a snapshot waits out
            await asyncio.sleep(RETRY_SECONDS)
    raise Fenced(f"job {job} was stopped")
