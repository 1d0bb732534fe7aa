"""From the entries of a query's tables to the job that pins their versions."""

import time
from contextlib import suppress

from msgspec.structs import replace

from foresum.coordinator.planners.supervisor import Planners
from foresum.model.catalog.access import WITHHELD
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.withholding import STALE
from foresum.model.errors import QueryError
from foresum.model.job import ANSWERS_EDITION, ColumnsByTable, Job, Pin, Request
from foresum.model.messages.control import Excludes


def staleness(entry: Entry, visible: ColumnsByTable) -> tuple[str, ...]:
    why = entry.refresh_problem and (
        WITHHELD if entry.name.lower() in visible else entry.refresh_problem
    )
    return (f"{entry.name}{STALE}{why}",) if why else ()


async def excused(planners: Planners, job: Job, entry: Entry) -> Job:
    """Not stale for that table, if its filters rule out all the files that make the table so."""
    is_joined = entry.name.lower() in map(str.lower, job.lookups)
    if not entry.disputed or is_joined or all(pin.lineage != entry.lineage for pin in job.pins):
        return job
    with suppress(QueryError):
        if await planners.excludes(Excludes(job, entry.name, entry.disputed)):
            own = staleness(entry, job.visible)
            return replace(job, stale=tuple(line for line in job.stale if line not in own))
    return job


def large_of(entries: dict[str, Entry]) -> list[Entry]:
    """Those read by the chunk: the largest table of files, and any other that is no lookup."""
    tables = sorted(
        (entry for entry in entries.values() if entry.table),
        key=lambda entry: (bool(entry.lookup or entry.is_deferred), -entry.size),
    )
    return tables[:1] + [entry for entry in tables[1:] if entry.lookup is None]


def pin(
    id: str, user: str, request: Request, entries: dict[str, Entry], visible: ColumnsByTable
) -> Job:
    large = large_of(entries)
    main, *others = large or [Entry(name="")]
    stale = tuple(dict.fromkeys(line for e in entries.values() for line in staleness(e, visible)))
    lookups = {name: e.lookup for name, e in entries.items() if e.lookup and e is not main}
    guards = {e.name: replace(e.guard, is_made=e.is_made) for e in entries.values()}
    pinned = main.table or "", main.synopsis, lookups
    times = [e.checked or 0.0 for e in entries.values() if e.source and not e.is_announced]
    return replace(
        Job(id, user, time.time(), request, *pinned, ANSWERS_EDITION, stale=stale, guards=guards),
        lineage=main.lineage,
        follows=not main.pinned,
        checked=min(times, default=0.0) or None,
        absent=tuple(sorted({name for entry in entries.values() for name in entry.absent})),
        aside={entry.name: entry.aside[0] for entry in entries.values() if entry.aside[0]},
        others={e.name: Pin(e.table or "", e.synopsis, e.lineage, not e.pinned) for e in others},
        whole=None if others else main.lookup,
        rests_on_types=any(e.view and e.view.dialect == "postgres" for e in entries.values()),
    )
