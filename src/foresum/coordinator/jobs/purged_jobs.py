"""Which jobs a purge is to delete.

No job can be recorded on a table's old version once its purge has begun, as that commit raises the
fence. So they are those that were recorded before it, and until they are gone they may not move.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from foresum.coordinator.access.identity import Identity, id_key, id_of, marks_in
from foresum.coordinator.jobs import rules
from foresum.ledger import View, keys_under, revision_of
from foresum.model.catalog.access import UNCOMMITTED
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
        keys = keys_under(view, PURGES) if name in QUOTING else []
        ranks = (purge_of(view, key).rank for key in (*keys, purge_key(name)) if key in view)
        found.append((origin_key(name), max(ranks, default=0.0)))
    stored = (e for n, e in entries.items() if n not in QUOTING and e.guard.id != UNCOMMITTED)
    return earliest(*found, *(origins_by_id(view, stored).items() if makes else ()))


def origins_by_id(view: View, tables: Iterable[Entry]) -> dict[str, float]:
    """A table may be purged under any of its names, so each has the rank of the last purge."""
    keys = [id_key(id_of(entry.name, entry.guard)) for entry in tables]
    ranks = (purge_of(view, key).rank for key in keys_under(view, PURGES) if keys)
    return dict.fromkeys(keys, max(ranks, default=0.0))


def earliest(*origins: tuple[str, float]) -> dict[str, float]:
    return dict(sorted(origins, reverse=True))


def is_earlier(view: View, purge: Purge, job: Job) -> bool:
    """Earlier releases let a job move meanwhile, which records it again but keeps its lineage."""
    is_of_lineage = any(purge.lineage == pin.lineage != "" for pin in job.pins)
    is_older = view[rules.JOB + job.id].revision < purge.revision
    return is_of_lineage or (is_older and not purge.is_of_lineage)


def is_doomed(view: View, job: Job) -> bool:
    """Whether a purge has yet to delete it. To move it would make it look like a later job."""
    if revision_of(view, PURGE_BEGUN) < revision_of(view, rules.JOB + job.id):
        return False
    marks = marks_in(job)
    return any(
        not purge.is_cleared
        and any(Identity(view, name).is_among(marks) for name in (purge.table, *QUOTING))
        and is_earlier(view, purge, job)
        for purge in (purge_of(view, key) for key in keys_under(view, PURGES))
    )
