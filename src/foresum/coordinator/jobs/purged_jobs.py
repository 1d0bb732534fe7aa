"""Which jobs a purge is to delete.

No job can be recorded on a table's old version once its purge has begun, as that commit raises the
fence. So they are those that were recorded before it, and until they are gone they may not move.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from foresum.coordinator.access import tenures
from foresum.coordinator.access.identity import (
    Identity,
    id_key,
    id_of,
    live_name,
    marks_in,
    names_held,
)
from foresum.coordinator.jobs import rules
from foresum.ledger import View, keys_under, revision_of
from foresum.model.catalog.access import UNCOMMITTED
from foresum.model.catalog.entry import FORMER_NAMES, Entry, is_name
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


def origins_of(
    view: View,
    entries: Mapping[str, Entry],
    makes: bool,
    named: Iterable[str] = (),
    leaves: int = 0,
) -> dict[str, float]:
    """The `Job.origins` of a job that reads these tables, has `named` any others, and perhaps
    `makes` one. Or those of a table that `leaves` this tenure of its name."""
    inherited = [entry.origins for entry in entries.values() if entry.origins]
    own = dict[str, float]()
    for name in filter(is_name, entries) if makes else ():
        keys = keys_under(view, PURGES) if name in QUOTING else []
        ranks = (purge_of(view, key).rank for key in (*keys, purge_key(name)) if key in view)
        own[origin_key(name)] = max(ranks, default=0.0)
    stored = (e for n, e in entries.items() if n not in QUOTING and e.guard.id != UNCOMMITTED)
    own |= origins_by_id(view, stored) if makes else {}
    rank = _last_rank(view) if makes else 0.0
    must_stamp = makes and bool(rank or keys_under(view, FORMER_NAMES))
    for name in filter(is_name, {*entries, *named}):
        read = entries.get(name)
        tenure = leaves or _tenure_of(view, name, read)
        is_renamed = leaves or (read and names_held(view, id_of(read.name, read.guard)))
        is_inherited = any(origin_key(name) in origins for origins in inherited)
        if must_stamp or is_renamed or is_inherited or tenure != tenures.FIRST:
            own[tenures.stamp(name, tenure)] = rank
    return tenures.merged(own, *inherited)


def _tenure_of(view: View, name: str, read: Entry | None) -> float:
    tenure = tenures.current(view, name)
    if tenure == tenures.FIRST or read is None or read.guard.id == UNCOMMITTED:
        return tenure
    return tenure if live_name(view, id_of(read.name, read.guard), name) == name else tenures.FIRST


def origins_by_id(view: View, tables: Iterable[Entry]) -> dict[str, float]:
    keys = [id_key(id_of(entry.name, entry.guard)) for entry in tables]
    return dict.fromkeys(keys, _last_rank(view)) if keys else {}


def _last_rank(view: View) -> float:
    """For ids and stamps, as a table may be purged under any of its names."""
    return max((purge_of(view, key).rank for key in keys_under(view, PURGES)), default=0.0)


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
