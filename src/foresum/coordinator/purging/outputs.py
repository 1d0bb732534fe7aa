"""The results that COPY wrote from a purged table's old rows.

They are their users' files, so a purge deletes none. It names them, and is not clean until each has
been deleted, moved away or written again. The audit log says where they are, and a worker whether.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.catalog.sources.asking import CALL_SECONDS
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.unloading import is_foreign
from foresum.coordinator.purging import clearing
from foresum.coordinator.workers import Workers
from foresum.model.catalog.purge import MOST_NAMED, FindOutputs, Purge, purge_key
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.job import Job
from foresum.model.unload import STAGINGS, Staging


@dataclass
class Outputs:
    archive: Archive
    store: JobStore
    workers: Workers

    async def noted_in(self, purge: Purge, last: Purge | None, jobs: Iterable[Job]) -> Purge:
        """Its jobs include those on tables that were made from it, and have been dropped."""
        copies = await self.archive.copies()
        until = max((at for at, table, _ in copies if table == purge.table.lower()), default=0.0)
        known = dict(last.outputs if last else {})
        for began, path in sorted((job.submitted, job.unloads.path) for job in jobs if job.unloads):
            known[path] = min((at for at, _, to in copies if to == path and at >= began), default=0)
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
        """A COPY is accepted only into an empty folder, so each path has only its last one's."""
        copies = sorted(await self.archive.copies())
        newest = {path: at for at, _, path in copies}
        own = (c for c in copies if c[1] == purge.table.lower() and c[0] <= purge.copied_until)
        due = purge.outputs | {path: at for at, _, path in own}
        due = {path: at for path, at in due.items() if newest.get(path, at) == at}
        return {path: due[path] for path in sorted(await self._present(set(due)))[:MOST_NAMED]}

    async def _present(self, paths: set[str]) -> set[str]:
        """With those that may yet be put in place, and all if no worker can look."""
        view = self.store.mirror.records
        stagings = (decode(view[key].value, Staging) for key in view if key.startswith(STAGINGS))
        coming = paths & {s.destination.path for s in stagings if not is_foreign(s, self.workers)}
        worker = next((each for each in self.workers.live.values() if each.is_answering), None)
        if paths and worker:
            with suppress(Error):
                order = FindOutputs(sorted(paths))
                return coming.union(await worker.link.call(order, list[str], CALL_SECONDS))
        return paths
