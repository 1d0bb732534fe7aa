"""The asks that begin a purge, and say how it stands."""

from collections.abc import Callable
from dataclasses import dataclass

from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.purging import made, originals
from foresum.coordinator.purging.cleaning import Cleaner
from foresum.coordinator.purging.leftovers import Leftovers
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.service.pool import PoolAnswers
from foresum.model.catalog.access import Caller
from foresum.model.catalog.purge import (
    MOST_NAMED,
    GetPurge,
    Purge,
    PurgeInfo,
    PurgeTable,
    purge_key,
)
from foresum.model.errors import Denied, NotFound


@dataclass
class PurgeAnswers:
    cleaner: Cleaner
    leftovers: Leftovers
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
        purges, beginning, key = self.cleaner.purges, self.cleaner.beginning, purge_key(name)
        for each in map(purge_key, (name, *purges[key].made)):
            if each in purges and (outputs := beginning.written):
                await outputs.review(purges[each], beginning.coordinators)
        if is_reviewed := not self._working(purges[key]):
            for each in {*map(purge_key, (name, *purges[key].made))} & purges.keys():
                await self.leftovers.review(each)
            await originals.review(pool.store, beginning.entries, beginning.refresher, purges[key])
        purge, coordinators = purges[key], {pool.name, *pool.detector.fit}
        working = self._working(purge) or (() if is_reviewed else (pool.name,))
        unable = self.cleaner.inspector.unable
        absent = [*sorted(purge.coordinators), *sorted(purge.workers)]
        waits = {why for name in coordinators if working for why in purge.waits.get(name, ())}
        stuck = purge.workers & pool.workers.live.keys() & unable.keys()
        waits |= {f"{name} cannot delete from its disk: {unable[name]}" for name in stuck}
        left = {} if working else purge.leftovers or {}
        unseen = {p.rstrip("/.*"): each.problem for p, each in left.items() if each.problem}
        waits |= {f"cannot clear {path}: {unseen[path]}" for path in sorted(unseen)[:MOST_NAMED]}

        def free(*kinds: str) -> list[str]:
            own = (p for p, e in left.items() if e.kind in kinds and not (e.tables or e.problem))
            return sorted(own)[:MOST_NAMED]

        tables = {name for each in left.values() for name in each.tables}
        tables.update([purge.table] * bool(purge.undone))
        tables.update(made.remaining(pool.store.mirror.records, purge))
        return PurgeInfo(
            *(purge.table, purge.user, purge.began, purge.removed, working),
            absent=tuple(name for name in absent if name not in working),
            waiting=tuple(sorted(waits)),
            made_tables=tuple(sorted(tables)),
            unseen_files=(*await beginning.unseen_files(purge), *sorted(unseen)[:MOST_NAMED]),
            stray_folders=tuple(free("foreign", "unknown", "stray")),
            written_results=tuple(sorted({*purge.outputs, *free("output")})),
            old_originals=originals.named(purge),
        )

    def _working(self, purge: Purge) -> tuple[str, ...]:
        pool = self.pool
        coordinators = purge.coordinators & {pool.name, *pool.detector.fit}
        if not coordinators and self.leftovers.is_working(purge):
            coordinators = frozenset([pool.name])
        workers = purge.workers & pool.workers.live.keys() - self.cleaner.inspector.unable.keys()
        return *sorted(coordinators), *sorted(workers)


def _require_operator(caller: Caller) -> None:
    if not caller.manages_all_jobs:
        raise Denied("only an operator may purge a table, as that deletes everyone's jobs on it")
