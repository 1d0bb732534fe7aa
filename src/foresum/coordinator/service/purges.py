"""The asks that begin a purge, and say how it stands."""

from collections.abc import Callable
from dataclasses import dataclass

from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.purging import made
from foresum.coordinator.purging.cleaning import Cleaner
from foresum.coordinator.purging.strays import stray_folders
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.service.pool import PoolAnswers
from foresum.model.catalog.access import Caller
from foresum.model.catalog.purge import GetPurge, PurgeInfo, PurgeTable, purge_key
from foresum.model.errors import Denied, NotFound


@dataclass
class PurgeAnswers:
    cleaner: Cleaner
    pool: PoolAnswers
    attempt: Callable[[Visit, PurgeTable], Attempt]

    @property
    def answers(self) -> Answers:
        return {PurgeTable: self._begin, GetPurge: self._get}

    async def _begin(self, visit: Visit, ask: PurgeTable) -> PurgeInfo:
        _require_operator(ask.caller)
        await self.cleaner.beginning.begin(self.attempt(visit, ask), ask.name, ask.caller.user)
        return await self._info(ask.name)

    async def _get(self, _: Visit, ask: GetPurge) -> PurgeInfo:
        _require_operator(ask.caller)
        return await self._info(ask.name)

    async def _info(self, name: str) -> PurgeInfo:
        pool = self.pool
        await pool.store.mirror.sync()
        if purge_key(name) not in self.cleaner.purges:
            raise NotFound(f"{name} has not been purged")
        for table in name, *self.cleaner.purges[purge_key(name)].made:
            await self._review_outputs(table)
        purge = self.cleaner.purges[purge_key(name)]
        coordinators, workers = {pool.name, *pool.detector.fit}, set(pool.workers.live)
        unable = self.cleaner.inspector.unable
        stuck = purge.workers & workers.intersection(unable)
        workers -= stuck
        working = *sorted(purge.coordinators & coordinators), *sorted(purge.workers & workers)
        absent = *sorted(purge.coordinators - coordinators), *sorted(purge.workers - workers)
        waits = {why for name in coordinators if working for why in purge.waits.get(name, ())}
        waits |= {f"{name} cannot delete from its disk: {unable[name]}" for name in stuck}
        facts = purge.table, purge.user, purge.began, purge.removed
        tables = made.remaining(pool.store.mirror.records, purge)
        files = await self.cleaner.beginning.unseen_files(purge)
        strays = await stray_folders(pool.workers, pool.store.mirror.records, purge.strays)
        strays += tuple(await self.cleaner.inspector.synopsis_store.former())
        strays += self.cleaner.litter.foreign(name)
        originals = () if working else await self.cleaner.beginning.old_originals(name)
        left = tables, files, strays, tuple(sorted(purge.outputs)), originals
        return PurgeInfo(*facts, working, absent, tuple(sorted(waits)), *left)

    async def _review_outputs(self, name: str) -> None:
        beginning, purges, key = self.cleaner.beginning, self.cleaner.purges, purge_key(name)
        if key in purges and (outputs := beginning.written):
            await outputs.review(purges[key], beginning.coordinators)


def _require_operator(caller: Caller) -> None:
    if not caller.manages_all_jobs:
        raise Denied("only an operator may purge a table, as that deletes everyone's jobs on it")
