"""Drops the records of renamed tables that have ended, once no purge could need them.

A tool such as dbt renames and drops a table at each run. Its record matters only while a job, an
origin, a written folder, a purge or a COPY mentions its id.
"""

import asyncio
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from foresum.coordinator.access import identity
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.restoring import CLOSED
from foresum.ledger import keys_under
from foresum.model.catalog.entry import TABLES
from foresum.model.catalog.purge import PURGES
from foresum.model.errors import Error
from foresum.model.job import Job
from foresum.model.table_files import FOLDERS

LOOK_SECONDS = 3600.0
"""A record goes at the second look that finds it needless, so no submit is still under way."""
HEX = re.compile(rb"[0-9a-f]{16,}")


class EndedTables:
    def __init__(self, store: JobStore, archive: Archive) -> None:
        self._store, self._archive, self._needless = store, archive, set[str]()

    async def run(self, is_leader: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            with suppress(Error):
                if is_leader():
                    await self.look()

    async def look(self) -> None:
        await self._store.mirror.sync()
        view, before = self._store.mirror.records, self._needless
        self._needless = set()
        if CLOSED in view or not (ended := identity.renamed_and_ended(view)):
            return
        jobs = [job for job, _ in self._store.jobs.values()]
        values = [view[key].value for key in keys_under(view, TABLES, FOLDERS, PURGES)]
        ended -= await asyncio.to_thread(_mentioned, jobs, values)
        ended -= identity.ids_among(copy.table for copy in await self._archive.copies())
        self._needless, due = ended, sorted(ended & before)
        for at in range(0, len(due), rules.AT_ONCE):
            batch = due[at : at + rules.AT_ONCE]
            await self._store.settle(partial(rules.for_each, rule=identity.forget, names=batch))


def _mentioned(jobs: list[Job], values: list[bytes]) -> set[str]:
    """Records are searched and not decoded, so that none of their fields can be overlooked."""
    runs = {run.decode() for value in values for run in HEX.findall(value)}
    ids = {run[:letters] for run in runs for letters in (16, 2 * identity.ID_BYTES)}
    return ids.union(*map(identity.ids_in, jobs))
