"""The results that COPY wrote from a purged table's old rows.

They are their users' files, so a purge deletes none. It names them, and is not clean until each has
been deleted, moved away or written again. The audit log says where they are, and a worker whether.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.files.worker_calls import CALL_SECONDS
from foresum.coordinator.jobs.copy_to import is_foreign
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.purging import clearing
from foresum.model.catalog.purge import MOST_NAMED, FindOutputs, Purge, ReadTokens, purge_key
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.job import Job
from foresum.model.unload import STAGINGS, Staging

R = TypeVar("R")


@dataclass
class Outputs:
    archive: Archive
    store: JobStore
    workers: Workers

    async def noted_in(self, purge: Purge, last: Purge | None, jobs: Iterable[Job]) -> Purge:
        """Its jobs include those on tables that were made from it, and have been dropped."""
        copies = await self.archive.copies()
        until = max((c.at for c in copies if c.table == purge.table.lower()), default=0.0)
        known = dict(last.outputs if last else {})
        for began, path in sorted((job.submitted, job.unloads.path) for job in jobs if job.unloads):
            known[path] = min((c.at for c in copies if c.path == path and c.at >= began), default=0)
        purge = replace(purge, outputs=known, copied_until=until, audit_step="mask")
        return replace(purge, outputs=await self._left(purge))

    async def review(self, purge: Purge, coordinators: frozenset[str]) -> None:
        """If any has gone, the coordinators must forget its name."""
        if purge.coordinators or not purge.outputs:
            return
        if (left := await self._left(purge)) != purge.outputs:
            rule = partial(clearing.note_outputs, outputs=left, coordinators=coordinators)
            await self.store.settle(partial(rule, key=purge_key(purge.table), old=purge))

    async def _left(self, purge: Purge) -> dict[str, float]:
        """A COPY is accepted only into an empty folder, which an earlier one may yet fill."""
        copies = sorted(await self.archive.copies())
        newest = {c.path: c.at for c in copies}
        own = (c for c in copies if c.table == purge.table.lower() and c.at <= purge.copied_until)
        due = purge.outputs | {c.path: c.at for c in own}
        reused = {path for path, at in due.items() if newest.get(path, at) != at}
        if (tokens := await self._ask(ReadTokens(sorted(reused)), dict[str, str])) is not None:
            writers = (c for c in copies if tokens.get(c.path, "").startswith(c.id))
            reused -= {c.path for c in writers if c.at <= due[c.path]}
            due = {path: at for path, at in due.items() if path not in reused}
        return {path: due[path] for path in sorted(await self._present(set(due)))[:MOST_NAMED]}

    async def _present(self, paths: set[str]) -> set[str]:
        """With those that may yet be put in place, and all if no worker can look."""
        view = self.store.mirror.records
        stagings = (decode(view[key].value, Staging) for key in view if key.startswith(STAGINGS))
        coming = paths & {s.destination.path for s in stagings if not is_foreign(s, self.workers)}
        found = await self._ask(FindOutputs(sorted(paths)), list[str])
        return paths if found is None else coming.union(found)

    async def _ask(self, order: FindOutputs | ReadTokens, reply: type[R]) -> R | None:
        worker = next((each for each in self.workers.live.values() if each.is_answering), None)
        if order.paths and worker:
            with suppress(Error):
                return await worker.link.call(order, reply, CALL_SECONDS)
        return None
