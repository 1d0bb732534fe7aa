"""Which jobs a purge is to delete.

No job can be recorded on a table's old version once its purge has begun, as that commit raises the
fence. So they are those that were recorded before it, and until they are gone they may not move.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from foresum.coordinator.access import job_tables
from foresum.coordinator.access.guards import former_names
from foresum.coordinator.jobs import rules
from foresum.ledger import View, revision_of
from foresum.model.catalog.entry import Entry, is_name
from foresum.model.catalog.purge import PURGE_BEGUN, PURGES, Purge, origin_key, purge_key
from foresum.model.codec import decode
from foresum.model.job import Job

AUDIT = "system.audit"
QUOTING: tuple[str, ...] = AUDIT, "system.jobs", "system.tables"
QUOTING += "information_schema.views", "information_schema.columns"
"""A job on these may hold other jobs' SQL, an error that quotes a file, or an ENUM's values."""


def purge_of(view: View, key: str) -> Purge:
    purge = decode(view[key].value, Purge)
    return replace(purge, revision=purge.revision or view[key].revision)


def origins_of(view: View, entries: Mapping[str, Entry], makes: bool) -> dict[str, float]:
    """The `Job.origins` of a job that reads these tables, and perhaps `makes` one."""
    found = [origin for entry in entries.values() for origin in (entry.origins or {}).items()]
    for name in filter(is_name, entries) if makes else ():
        keys = [key for key in view if key.startswith(PURGES)] if name in QUOTING else []
        ranks = (purge_of(view, key).rank for key in (*keys, purge_key(name)) if key in view)
        found.append((origin_key(name), max(ranks, default=0.0)))
    return dict(sorted(found, reverse=True))


def is_earlier(view: View, purge: Purge, job: Job) -> bool:
    """Earlier releases let a job move meanwhile, which records it again but keeps its lineage."""
    is_of_lineage = any(purge.lineage == pin.lineage != "" for pin in job.pins)
    is_older = view[rules.JOB + job.id].revision < purge.revision
    return is_of_lineage or (is_older and not purge.is_of_lineage)


def is_doomed(view: View, job: Job) -> bool:
    """Whether a purge has yet to delete it. To move it would make it look like a later job."""
    if revision_of(view, PURGE_BEGUN) < revision_of(view, rules.JOB + job.id):
        return False
    names = {*map(str.lower, job_tables.names_of(job)), *job.origins}
    return any(
        not purge.is_cleared
        and names.intersection((*_marks_of(view, purge.table), *QUOTING))
        and is_earlier(view, purge, job)
        for purge in (purge_of(view, key) for key in view if key.startswith(PURGES))
    )


def _marks_of(view: View, table: str) -> list[str]:
    names = [table.lower(), *former_names(view, table)]
    return [*names, *map(origin_key, names)]
