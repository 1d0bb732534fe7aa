"""The results that COPY wrote from a purged table's old rows.

They are their users' files, so a purge deletes none. It names them, and is not clean until each has
been deleted, moved away or written again. The audit log says where they are, and workers whether.
A folder was written again only if its `_SUCCESS` names a COPY that the purge does not suspect.
Neither that nor its absence counts until a worker has shown that it has the folder's volume.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from foresum.coordinator.access.identity import Identity
from foresum.coordinator.audit.archive import Archive, Copied
from foresum.coordinator.audit.records import id_of_copy
from foresum.coordinator.files.listings import WITNESSES
from foresum.coordinator.files.worker_calls import CALL_SECONDS
from foresum.coordinator.jobs.copy_to import is_foreign
from foresum.coordinator.jobs.purged_jobs import QUOTING
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Worker, Workers
from foresum.coordinator.purging import clearing, made
from foresum.model.catalog.purge import (
    MOST_NAMED,
    CheckVolumes,
    FindOutputs,
    Purge,
    ReadTokens,
    purge_key,
)
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.job import Job
from foresum.model.unload import STAGINGS, Staging
from foresum.tables.stores import s3

R = TypeVar("R")


@dataclass
class Outputs:
    archive: Archive
    store: JobStore
    workers: Workers
    places: tuple[str, ...] = ()

    async def noted_in(
        self, purge: Purge, last: Purge | None, jobs: Iterable[Job]
    ) -> tuple[Purge, set[str]]:
        """With the ids of the COPYs that it suspects, for `History.copies`.

        Its jobs include those on tables that were made from it, and have been dropped.
        """
        copies, written = await self.archive.copies(), [j.output for j in jobs if j.output]
        paths = {output.path for output in written}.union(last.outputs if last else ())
        view = self.store.mirror.records
        sources, marks = [Identity(view, n) for n in (purge.table, *QUOTING)], defaultdict(set)
        for copy in copies:
            marks[copy.id].add(copy.table)
        ids = {id for id, own in marks.items() if any(each.is_among(own) for each in sources)}
        ids |= {id_of_copy(output.token) for output in written}
        if last:
            ids |= await self.archive.suspects(last, copies) & {c.id for c in copies}
        left = await self._left(dict.fromkeys(paths, 0.0), ids, copies)
        paths.update(copy.path for copy in copies if copy.id in ids)
        tables = made.among(purge, made.added_from(view, paths, with_ended=True))
        return replace(purge, outputs=left, made=tables, audit_step="mask"), ids

    async def note_late(self, purge: Purge, jobs: Iterable[Job]) -> None:
        """Name the folders of its jobs that were recorded while it began, before those go."""
        if not (written := [job.output for job in jobs if job.output]):
            return
        ids = await self.archive.suspects(purge, await self.archive.copies())
        paths = {output.path for output in written if id_of_copy(output.token) not in ids}
        rule = partial(clearing.add_outputs, revision=purge.revision, paths=paths)
        await self.store.settle(partial(rule, key=purge_key(purge.table)))

    async def review(self, purge: Purge, coordinators: frozenset[str]) -> None:
        """If any has gone, the coordinators must forget its name."""
        if purge.coordinators or not purge.outputs:
            return
        ids = await self.archive.suspects(purge, copies := await self.archive.copies())
        if (left := await self._left(purge.outputs, ids, copies)) != purge.outputs:
            tables = made.added_from(self.store.mirror.records, purge.outputs, with_ended=True)
            rule = partial(clearing.note_outputs, outputs=left, coordinators=coordinators)
            rule = partial(rule, made=made.among(purge, tables))
            await self.store.settle(partial(rule, key=purge_key(purge.table), old=purge))

    async def _left(
        self, paths: Mapping[str, float], suspects: Set[str], copies: list[Copied]
    ) -> dict[str, float]:
        """The first few of these folders, and of the suspects', that may hold old rows or yet come
        to. If no worker can look, any may."""
        due = {*paths, *(c.path for c in copies if c.id in suspects)}
        view = self.store.mirror.records
        stagings = (decode(view[key].value, Staging) for key in view if key.startswith(STAGINGS))
        coming = due & {s.destination.path for s in stagings if not is_foreign(s, self.workers)}
        others = {(c.path, c.id) for c in copies if c.id not in suspects and c.path in due}
        reused = sorted({path for path, _ in others if not paths.get(path)})
        lookers = [each for each in self.workers.live.values() if each.is_answering]
        if lookers:
            tokens = await _ask(lookers[0], ReadTokens(reused), dict[str, str]) or {}
            gone = {path for path, token in tokens.items() if (path, id_of_copy(token)) in others}
            gone |= await _gone_for_all(lookers, due - gone)
            due -= await _in_sight(lookers, _volumes(gone, suspects, copies), self.places)
        left = sorted(coming | due)
        return {path: paths.get(path, 0.0) for path in left[:MOST_NAMED]}


async def proved_gone(
    workers: Workers, volumes: dict[str, set[str]], places: Iterable[str]
) -> set[str]:
    """Those of these folders that have no rows, for a worker that has their volumes."""
    if not (lookers := [each for each in workers.live.values() if each.is_answering]):
        return set()
    gone = await _gone_for_all(lookers, set(volumes))
    return await _in_sight(lookers, {path: volumes[path] for path in gone}, places)


async def _in_sight(
    lookers: list[Worker], volumes: dict[str, set[str]], places: Iterable[str]
) -> set[str]:
    order = CheckVolumes(volumes, list(places))
    unseen = await asyncio.gather(*(_unseen(each, order) for each in lookers[: 1 + WITNESSES]))
    return volumes.keys() - set(volumes).intersection(*unseen)


def _volumes(paths: set[str], suspects: Set[str], copies: list[Copied]) -> dict[str, set[str]]:
    """Those of the suspects at each path, or of all that wrote there if none of them is listed."""
    by_path: dict[str, dict[str, str]] = {path: {} for path in paths}
    for copy in sorted((c for c in copies if c.path in paths), key=lambda c: c.volume):
        by_path[copy.path][copy.id] = copy.volume
    return {
        path: {own[id] for id in own.keys() & suspects or own} or {""}
        for path, own in by_path.items()
    }


async def _unseen(worker: Worker, order: CheckVolumes) -> list[str]:
    paths = await _ask(worker, order, list[str])
    return list(order.paths) if paths is None else paths


async def _gone_for_all(workers: list[Worker], paths: set[str]) -> set[str]:
    """Others must agree with the first about a folder, as that one may lack its mount."""
    gone = await _gone(workers[0], paths)
    folders = {path for path in gone if not s3.is_url(path)}
    agreed = await asyncio.gather(*(_gone(each, folders) for each in workers[1:][:WITNESSES]))
    return gone - folders | folders.intersection(*agreed)


async def _gone(worker: Worker, paths: set[str]) -> set[str]:
    """Those in which it finds no rows. There are none if it cannot look."""
    found = await _ask(worker, FindOutputs(sorted(paths)), list[str])
    return set() if found is None else paths.difference(found)


async def _ask(
    worker: Worker, order: CheckVolumes | FindOutputs | ReadTokens, reply: type[R]
) -> R | None:
    if order.paths:
        with suppress(Error):
            return await worker.link.call(order, reply, CALL_SECONDS)
    return None
