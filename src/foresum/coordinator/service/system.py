"""The system tables: jobs, tables, workers, usage and the rest, as one caller may see them.

Each is made when it is asked for, from what this coordinator holds in memory. A query pins those
rows as it would an upload's. The command and the page ask for them directly, which makes no job.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import starmap

import pyarrow as pa

from foresum.coordinator.access.job_tables import names_of
from foresum.coordinator.jobs.store import Status
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.service.groups import GroupAnswers
from foresum.coordinator.service.outlook import OutlookAnswers
from foresum.coordinator.service.pool import PoolAnswers
from foresum.coordinator.tables.health import Censuses, freshness
from foresum.coordinator.tables.service import Catalog
from foresum.model.catalog.access import NO_SOURCE, WITHHELD, Caller
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import Purge
from foresum.model.catalog.system import PREFIX, SCHEMAS, GetSystemTable
from foresum.model.errors import NotFound
from foresum.synopses.census import KindTotals

Row = tuple[object, ...]
"""In the order of its schema. A time is in Unix seconds."""

SQL_CHARACTERS = 1000
JOBS_AT_ONCE = 500
"""Between turns of the event loop."""
CREDITED = {"merged rollups": "rollups", "excerpts": "samples", "shards": "layout"}
CREDITED["sharded rollups"] = "layout"
"""A snapshot does not tell these kinds from those."""


@dataclass
class SystemTables:
    pool: PoolAnswers
    catalog: Catalog
    censuses: Censuses
    purges: Mapping[str, Purge]

    @property
    def answers(self) -> Answers:
        pool = self.pool
        outlook = OutlookAnswers(
            pool.store, pool.jobs, pool.planners, lambda: pool.workers.any_answer
        )
        return {GetSystemTable: self._get, **outlook.answers, **self._groups.answers}

    @property
    def _groups(self) -> GroupAnswers:
        return GroupAnswers(self.pool.store, self.pool.jobs.governor)

    @property
    def providers(self) -> dict[str, Callable[[Caller], Awaitable[pa.Table]]]:
        return {PREFIX + name: partial(self._make, name) for name in SCHEMAS}

    async def _get(self, _: Visit, ask: GetSystemTable) -> pa.Table:
        if ask.name not in SCHEMAS:
            raise NotFound(f"the system tables are {', '.join(SCHEMAS)}")
        if ask.is_of_running:
            await self.pool.store.mirror.sync()
            return _table(SCHEMAS["jobs"], await self._jobs(ask.caller, is_of_running=True))
        return await self._make(ask.name, ask.caller)

    async def _make(self, name: str, caller: Caller) -> pa.Table:
        await self.pool.store.mirror.sync()
        makers: list[Callable[[Caller], Awaitable[list[Row]]]]
        makers = [self._jobs, self._tables, self._synopses, self._workers, self._users]
        makers += self._groups.group_rows, self._groups.usage_rows
        rows = await dict(zip(SCHEMAS, makers, strict=True))[name](caller)
        return await asyncio.to_thread(_table, SCHEMAS[name], rows)

    async def _jobs(self, caller: Caller, is_of_running: bool = False) -> list[Row]:
        """The text of a job that a purge is about to delete must not be copied."""
        is_purging = not all(purge.is_cleared for purge in self.purges.values())
        jobs = self.pool.store.running if is_of_running else self.pool.store.jobs
        await self.catalog.learn_tables(jobs.values())
        rows = []
        for number, status in enumerate(list(jobs.values())):
            if self.catalog.access.may_read_job(caller, status.job):
                rows.append(_job_row(caller, status, has_sql=not is_purging))
            if not number % JOBS_AT_ONCE:
                await asyncio.sleep(0)
        return rows

    async def _users(self, caller: Caller) -> list[Row]:
        await self.catalog.learn_tables(running := list(self.pool.store.running.values()))
        by_user = defaultdict[str, list[Status]](list)
        for status in running:
            if self.catalog.access.may_read_job(caller, status.job):
                by_user[status.job.user].append(status)
        return [_user_row(user, by_user[user]) for user in sorted(by_user)]

    async def _tables(self, caller: Caller) -> list[Row]:
        async def row(entry: Entry) -> Row:
            source, problem = entry.source, entry.problem or entry.delay or entry.refresh_problem
            if self.catalog.access.columns(caller, entry) is not None:
                source, problem = source and NO_SOURCE, problem and WITHHELD
            about = entry.name, source or None, entry.guard.owner, entry.guard.private
            sizes = entry.chunks, entry.rows, entry.size
            build = await self.catalog.build_state(entry)
            state = entry.pinned, freshness(entry), entry.checked, build
            copies = *await self.catalog.count_short(entry), entry.absent
            short = await self.catalog.count_short_shards(entry)
            return *about, *sizes, *state, problem, *copies, short

        entries = map(self.catalog.following.describe, self.catalog.access.tables(caller))
        return [await row(entry) for entry in entries]

    async def _synopses(self, caller: Caller) -> list[Row]:
        access, rows = self.catalog.access, list[Row]()
        jobs, hits = _uses(self.pool.store.jobs.values())
        for entry in access.tables(caller):
            if entry.samples and access.columns(caller, entry) is None:
                parts = dict.fromkeys(["summaries", "samples"], KindTotals(0, 0, 0))
                state = await self.catalog.build_state(entry)
                for kind, part in (parts | await self.censuses.of(entry)).items():
                    asked, served = (
                        jobs[entry.lineage],
                        hits[entry.lineage][CREDITED.get(kind, kind)],
                    )
                    progress = part.chunks / entry.chunks if entry.chunks else 1.0
                    built = part.packs, part.size, state, part.chunks, progress
                    rows.append(
                        (entry.name, kind, *built, asked, served / asked if asked else None)
                    )
        return rows

    async def _workers(self, _: Caller) -> list[Row]:
        pool, blank = await self.pool.pool(), [None] * (len(SCHEMAS["workers"]) - 2)
        rows: dict[str, Row] = {name: (name, "absent", *blank) for name in pool.absent}
        for each in pool.workers:
            stock = (worker := self.pool.workers.live.get(each.name)) and worker.stock
            state = "draining" if each.draining else "connected"
            machine = each.machine.name, each.machine.price, each.address
            load = each.early_backlog, each.sweep_backlog, len(stock.on_disk) if stock else None
            rows[each.name] = each.name, state, *machine, *load
        return [rows[name] for name in sorted(rows)]


def _job_row(caller: Caller, status: Status, has_sql: bool) -> Row:
    job, progress = status
    is_own = caller.manages_all_jobs or caller.user == job.user
    groups, group = (job.groups, job.allowance.group) if is_own else (None, None)
    sql = (job.written or job.request).sql[:SQL_CHARACTERS] if has_sql else None
    state = progress.state, progress.first_ready is not None, progress.ended, progress.cost
    work = names_of(job), progress.served_by, sql
    sharing = group, (job.written or job.request).label, progress.awaits == "turn"
    return job.id, job.user, groups, job.submitted, *state, *work, *sharing


def _user_row(user: str, running: list[Status]) -> Row:
    waits = [time.time() - job.submitted for job, progress in running if not progress.first_ready]
    cost = sum(progress.cost or 0.0 for _, progress in running)
    return user, len(running), len(waits), max(waits, default=None), cost


def _uses(statuses: Iterable[Status]) -> tuple[Counter[str], dict[str, Counter[str]]]:
    """By lineage: the jobs that did their own work, and how many of them each kind served."""
    jobs, hits = Counter[str](), defaultdict[str, Counter[str]](Counter)
    for job, progress in statuses:
        if progress.cost is not None and "reuse" not in progress.served_by:
            for pin in job.pins:
                jobs[pin.lineage] += 1
                hits[pin.lineage].update(progress.served_by)
    return jobs, hits


def _table(schema: pa.Schema, rows: list[Row]) -> pa.Table:
    def column(place: int, kind: pa.DataType) -> pa.Array:
        values = [row[place] for row in rows]
        if pa.types.is_timestamp(kind):
            values = [round(at * 1e6) if isinstance(at, float) else None for at in values]
        return pa.array(values, kind)

    return pa.Table.from_arrays(list(starmap(column, enumerate(schema.types))), schema=schema)
