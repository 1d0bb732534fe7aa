"""The tables that queries have made from a purged table's old rows.

A purge cannot tell which of their rows to erase, and they are their makers' data. So it names them,
and is not clean until each has been dropped or made again, and purged in its turn.
"""

from collections.abc import Iterable

from foresum.coordinator.jobs.doomed import purge_of
from foresum.ledger import View
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.catalog.purge import Purge, origin_key, purge_key
from foresum.model.codec import decode
from foresum.model.job import Job


def at_first(view: View, purge: Purge, jobs: Iterable[Job], last: Purge | None) -> tuple[str, ...]:
    """0.3.0 kept no origins. Its made tables are known by their `jobs` or the `last` purge."""
    made = {job.makes.name.lower() for job in jobs if job.makes}
    found = set(remaining(view, last) if last else ())
    for entry in _made_tables(view, purge):
        sources = {source.table for source in entry.made_from}
        is_told = entry.name.lower() in made or purge.table.lower() in sources
        if _has_old_rows(entry, purge) or (entry.origins is None and is_told):
            found.add(entry.name)
    return tuple(sorted(found))


def remaining(view: View, purge: Purge) -> tuple[str, ...]:
    found = {entry.name for entry in _made_tables(view, purge) if _has_old_rows(entry, purge)}
    for name in purge.made:
        if (key := purge_key(name)) not in view or purge_of(view, key).began < purge.began:
            found.add(name)
    return tuple(sorted(found))


def _made_tables(view: View, purge: Purge) -> list[Entry]:
    entries = (decode(view[key].value, Entry) for key in view if key.startswith(TABLES))
    return [e for e in entries if e.is_lookup and e.name.lower() != purge.table.lower()]


def _has_old_rows(entry: Entry, purge: Purge) -> bool:
    return (entry.origins or {}).get(origin_key(purge.table), purge.began) != purge.began
