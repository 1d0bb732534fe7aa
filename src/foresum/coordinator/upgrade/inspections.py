"""Has one copy of each of a table's files inspected again: an original, or else a replica.

No folder is listed, so the table keeps its files. A copy counts only if it has the bytes that the
table knows. What has been found is kept, so a later attempt asks only about the rest.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.files import reconcile
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.model.errors import TableError, Unavailable
from foresum.model.table import Chunk, Logged, Table
from foresum.tables import SHARED, Findings, Inspect, Listed
from foresum.tables.inspection import Group
from foresum.tables.lakes.commit import Declared
from foresum.tables.replicas import InspectReplicas
from foresum.tables.stores.storage import GROWN, is_conclusive


class Found(NamedTuple):
    """One file of a group."""

    group: Group
    place: int

    @property
    def content(self) -> str:
        return self.group.contents.get(self.group.files[self.place].path, "")


Copy = tuple[Chunk, str]
"""With its holder."""
Problems = defaultdict[int, dict[str, str]]
"""By a chunk's id, and then by holder."""
Order = tuple[object, list[str], float]
Reply = tuple[str, Findings]
"""With the holder that gave it."""


class Inspections:
    def __init__(self, workers: Workers) -> None:
        self._workers = workers
        self._found: dict[tuple[int, Logged | None, bool], Found] = {}
        """By a chunk's id, what its log said, and whether that log was at hand."""

    async def of(
        self, entry: Entry, table: Table, declared: Declared | None, is_purged: bool
    ) -> list[Found]:
        """By chunk. Raises `TableError` if a file has no sound copy, or else `Unavailable` if one
        needs an absent worker."""
        keys = {c.id: (c.id, c.logged, declared is not None) for c in table.chunks}
        if due := [chunk for chunk in table.chunks if keys[chunk.id] not in self._found]:
            await reconcile.await_workers(self._workers, {h for c in due for h in c.holders})
        is_light = reconcile.is_light([Listed(c.path, c.size, 0) for c in table.chunks])
        blank = Inspect(
            [],
            entry.source,
            table.reader,
            declared,
            is_only_proof=is_light or not entry.samples,
            is_hashed=True,
            may_put_off=not (table.is_local or is_light or is_purged),
            is_screened=is_purged,
        )
        untried = {chunk.id: self._holders(chunk) for chunk in due}
        problems, silent = defaultdict[int, dict[str, str]](dict), dict[str, str]()
        while copies := [copy for chunk in due for copy in _next(table, chunk, untried[chunk.id])]:
            replies = await self._ask(self._orders(table, blank, copies), silent)
            for chunk, found in _sound(table, replies, problems):
                self._found[keys[chunk.id]] = found
            due = [chunk for chunk in due if keys[chunk.id] not in self._found]
        if due:
            raise _failure(table, due, problems, self._workers.live, silent)
        return [self._found[key] for key in keys.values()]

    def lacking(self, table: Table) -> set[str]:
        """The files of which no attempt has found a sound copy."""
        ids = {id for id, _, _ in self._found}
        return {chunk.path for chunk in table.chunks if chunk.id not in ids}

    def _holders(self, chunk: Chunk) -> list[str]:
        """The live ones, with originals first. Chunks take turns, to spread the work."""
        live, count = self._workers.live, len(chunk.stamps)
        homes = [name for name in chunk.holders[:count] if name in live]
        first = chunk.id % max(len(homes), 1)
        near = homes[first:] + homes[:first] + [name for name in chunk.replicas if name in live]
        return near if chunk.holders else [SHARED]

    async def _ask(self, orders: Iterable[Order], silent: dict[str, str]) -> list[Reply]:
        """A holder that dies or hangs joins the `silent`, and the others' work is kept."""
        by_holder = defaultdict[str, list[Order]](list)
        for order in orders:
            by_holder[order[1][0] if order[1] else SHARED].append(order)

        async def ask(holder: str, own: list[Order]) -> list[Reply]:
            try:
                return [(holder, reply) for reply in await ask_each(self._workers, own, Findings)]
            except Unavailable as error:
                if holder == SHARED:
                    raise
                silent[holder] = f"there was {error}"
                return []

        due = (ask(holder, own) for holder, own in by_holder.items() if holder not in silent)
        return list(chain(*await asyncio.gather(*due)))

    def _orders(self, table: Table, blank: Inspect, copies: list[Copy]) -> Iterator[Order]:
        held = defaultdict[tuple[str, bool], list[Listed]](list)
        for chunk, holder in copies:
            file = Listed(chunk.path, chunk.size, 0, chunk.logged)
            held[holder, holder in chunk.replicas].append(file)
        for (holder, is_replica), files in held.items():
            only = [] if holder == SHARED else [holder]
            sharers = max(1, len(only or self._workers.live))
            for batch in reconcile.batches(files, math.ceil(len(files) / sharers)):
                logged = {f.path: f.logged for f in batch if f.logged and blank.declared}
                order = replace(blank, paths=[file.path for file in batch], logged=logged)
                order = order.timed(batch)
                pieces = [table.by_path[path].piece for path in order.paths]
                seconds = CALL_SECONDS + sum(f.size for f in batch) / reconcile.SLOWEST_BYTES_S
                if table.layout.format != "parquet":
                    seconds += reconcile.SLOWEST_TEXT_SECONDS * len(batch)
                yield InspectReplicas(order, pieces) if is_replica else order, only, seconds


def _next(table: Table, chunk: Chunk, untried: list[str]) -> list[Copy]:
    """Takes the copies to ask about next from the `untried` holders."""
    count = len(chunk.stamps) if _is_uncompared(table, chunk) else 1
    names, untried[:count] = untried[:count], []
    return [(chunk, name) for name in names]


def _sound(table: Table, replies: list[Reply], problems: Problems) -> list[tuple[Chunk, Found]]:
    """The chunks that have a sound copy among these. `problems` gains those of the others."""
    sound = defaultdict[int, dict[str, Found]](dict)
    for holder, findings in replies:
        where = "" if holder == SHARED else f" (on {holder})"
        for path, problem in findings.problems.items():
            problems[table.by_path[path].id][holder] = problem + where
        for found in (Found(g, n) for g in findings.groups for n in range(len(g.files))):
            chunk = table.by_path[found.group.files[found.place].path]
            if _has_same_bytes(chunk, holder, found):
                sound[chunk.id][holder] = found
            else:
                problems[chunk.id][holder] = f"{chunk.path} has changed or is damaged{where}"
    taken = []
    for id, own in sound.items():
        chunk = table.by_id[id]
        if len({found.content for found in own.values()}) > 1:
            why = f"the copies of {chunk.path} on {', '.join(sorted(own))} differ"
            problems[id] = dict.fromkeys(own, why)
        elif not _is_uncompared(table, chunk) or len(own) == len(chunk.stamps):
            taken.append((chunk, own[min(own)]))
    return taken


def _is_uncompared(table: Table, chunk: Chunk) -> bool:
    """0.1.0 took the copies of a large file to be alike by their two ends."""
    is_first = table.layout.shapes[chunk.shape].quirks is None
    return is_first and len(chunk.stamps) > 1 and not is_conclusive(chunk.path, chunk.size)


def _has_same_bytes(chunk: Chunk, holder: str, found: Found) -> bool:
    file, fingerprint = found.group.files[found.place], found.group.fingerprints[found.place]
    if file.size != chunk.size:
        return False
    if chunk.content and found.content:
        return chunk.content == found.content
    is_alike = fingerprint == chunk.fingerprint.removesuffix(GROWN)
    if is_conclusive(chunk.path, chunk.size):
        return is_alike
    is_untouched = holder in chunk.replicas or file.stamp in chunk.stamps
    return is_untouched and (is_alike or chunk.fingerprint.endswith(GROWN))


def _failure(
    table: Table,
    due: list[Chunk],
    problems: Problems,
    live: Collection[str],
    silent: dict[str, str],
) -> TableError | Unavailable:
    """A replica has been held to its checksums, so its problem is the file's, and not a copy's."""
    for chunk in due:
        own = problems[chunk.id]
        absent = sorted(name for name in chunk.holders if name in silent or name not in live)
        if not absent or own.keys() & chunk.replicas:
            return TableError(next(iter(own.values()), f"the replicas of {chunk.path} are damaged"))
    causes = [*own.values(), *(silent[name] for name in absent if name in silent)]
    why = f", as {min(causes)}" if causes else ""
    return Unavailable(
        f"{table.name} was added by an older release, and {chunk.path} must be inspected again by "
        f"{' or '.join(absent)}{why} (if that is gone for good, refresh with "
        "forget_absent)"
    )
