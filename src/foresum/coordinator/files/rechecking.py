"""Holds an upgraded table's replicated text to its stated types, which 0.4.0 did not do.

A survey does that for other files. But it knows only originals, which may all be gone.
"""

import asyncio
from collections import defaultdict

from msgspec.structs import replace

from foresum.coordinator.files import reconcile
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.errors import TableError, Unavailable
from foresum.model.table import EDITION, Chunk, Shape, Table
from foresum.tables import Findings, Inspect, misreading
from foresum.tables.replicas import InspectReplicas


async def rechecked(workers: Workers, source: str, table: Table) -> Table | None:
    """With a note of the files that have passed, or None if there is none to make.

    Raises `TableError` if one is refused, and `Unavailable` while one has no copy at hand. That
    is not left to a survey either, as a restored table may have yet to learn of its replicas.
    """
    if not (table.is_local and (chunks := await asyncio.to_thread(misreading.unchecked, table))):
        return None
    await reconcile.await_workers(workers, {name for chunk in chunks for name in chunk.holders})
    due = {c.path: c for c in chunks if c.piece or workers.live.keys().isdisjoint(c.holders)}
    left = {p: [h for h in reversed(c.holders) if h in workers.live] for p, c in due.items()}
    problems = dict[str, str]()
    while turn := [(due[path], holders.pop(0)) for path, holders in left.items() if holders]:
        for found in await _inspect(workers, source, table, turn):
            problems = found.problems | problems
            for file in (file for group in found.groups for file in group.files):
                del left[file.path]
    if refused := problems.keys() & left.keys():
        raise TableError(problems[min(refused)])
    if left:
        raise Unavailable(
            f"{table.name} was added by an older release, and {reconcile.in_brief(left)} must be "
            "inspected again, but no worker that has it is connected (if those are gone for good, "
            "refresh with forget_absent)"
        )
    return await asyncio.to_thread(_passed, table, set(due))


async def _inspect(
    workers: Workers, source: str, table: Table, copies: list[tuple[Chunk, str]]
) -> list[Findings]:
    own, orders = defaultdict[tuple[str, bool], list[Chunk]](list), []
    for chunk, holder in copies:
        own[holder, holder in chunk.replicas].append(chunk)
    for (holder, is_replica), held in own.items():
        for start in range(0, len(held), reconcile.BATCH_FILES):
            some = held[start : start + reconcile.BATCH_FILES]
            order = Inspect([chunk.path for chunk in some], source, table.reader)
            call = InspectReplicas(order, [chunk.piece for chunk in some]) if is_replica else order
            seconds = CALL_SECONDS + sum(chunk.size for chunk in some) / reconcile.SLOWEST_BYTES_S
            orders.append((call, [holder], seconds))
    return await ask_each(workers, orders, Findings)


def _passed(table: Table, paths: set[str]) -> Table | None:
    """A shape that was misread keeps its edition, by which `misreading.mended` knows it."""
    layout, numbers, chunks = table.layout, dict[Shape, int](), []
    sound = {n for n, s in enumerate(layout.shapes) if not misreading.was_misread(layout, s, False)}
    if not (ids := {c.id for c in table.chunks if c.path in paths and c.shape in sound}):
        return None
    for chunk in table.chunks:
        shape = layout.shapes[chunk.shape]
        shape = replace(shape, edition=EDITION) if chunk.id in ids else shape
        chunks.append(replace(chunk, shape=numbers.setdefault(shape, len(numbers))))
    return replace(table, layout=replace(layout, shapes=tuple(numbers)), chunks=chunks)
