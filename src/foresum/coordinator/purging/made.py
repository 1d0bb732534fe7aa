"""The tables that queries have made from a purged table's old rows.

A purge cannot tell which of their rows to erase, and they are their makers' data. So it names them,
and is not clean until each has been dropped or made again, and after that purged in its turn.
"""

import math
from collections.abc import Collection, Iterable, Set
from urllib.parse import unquote

from msgspec.structs import replace

from foresum.coordinator.access.identity import Identity
from foresum.coordinator.access.tenures import stamps_among
from foresum.coordinator.jobs.purged_jobs import QUOTING, purge_of
from foresum.ledger import Change, View, keys_under
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.catalog.purge import HISTORIES, PURGES, History, Purge, origin_key, purge_key
from foresum.model.codec import decode, encode
from foresum.model.job import Job
from foresum.unload.committing import overlap


def next_rank(view: View, jobs: Iterable[Job], now: float) -> float:
    """The `Purge.rank` for a new one. The time only keeps it apart from those of other clusters."""
    purges = [purge_of(view, key) for key in view if key.startswith(PURGES)]
    ranks = [rank for purge in purges for rank in (purge.rank, *purge.noted.values())]
    for origins in *(entry.origins for entry in _kept_rows(view)), *(job.origins for job in jobs):
        ranks += (origins or {}).values()
    return max(now, math.nextafter(max(ranks, default=0.0), math.inf))


def untraced(view: View) -> set[str]:
    """Earlier releases' uploads, and the tables that 0.3.0 made with no origins. In lower case."""
    unmarked = (entry for entry in _kept_rows(view) if entry.kinds is None)
    return {entry.name.lower() for entry in unmarked if entry.origins is None}


def at_first(
    view: View, purge: Purge, jobs: Iterable[Job], last: Purge | None, unknown: Set[str]
) -> tuple[str, ...]:
    """The `unknown` tables were made from who knows what."""
    made = {job.makes.name.lower() for job in jobs if job.makes}
    found = set(remaining(view, last, is_followed=True) if last else ())
    identity = Identity(view, purge.table)
    for entry in _kept_rows(view):
        sources = {source.table for source in entry.made_from}
        is_told = entry.name.lower() in made or purge.table.lower() in sources
        suspects = {entry.name.lower()} if entry.origins is None and is_told else unknown
        is_of_former = entry.name.lower() != identity.name and identity.is_among(
            (entry.origins or {}).keys()
        )
        if is_of_former or _has_old_rows(entry, purge, identity, suspects):
            found.add(entry.name)
    return tuple(sorted(found))


def as_purged(view: View, entry: Entry, purge: Purge) -> Entry:
    """The purged table's own rows are new ones from now on, even those that it read from itself."""
    identity, stamps = Identity(view, purge.table), stamps_among(entry.origins or ())
    own = identity.marks.intersection(entry.origins or ())
    own = {stamps[key][1] if key in stamps else key for key in own} | own - identity.former.keys()
    return replace(entry, origins=entry.origins and entry.origins | dict.fromkeys(own, purge.rank))


def note(view: View, rank: float, unknown: Set[str] = frozenset()) -> Change | None:
    """Tell an earlier purge which tables still have its old rows at the purge of this `rank`."""
    entries = _kept_rows(view)
    for key in (key for key in view if key.startswith(PURGES)):
        purge = purge_of(view, key)
        suspects, identity = unknown & set(map(str.lower, purge.made)), Identity(view, purge.table)
        names = {e.name for e in entries if _has_old_rows(e, purge, identity, suspects)}
        names |= added_from(view, purge.outputs) - {purge.table}
        if news := {name for name in names if _since(purge, name) < rank}:
            noted = purge.noted | dict.fromkeys(map(purge_key, news), rank)
            new = replace(purge, made=tuple(sorted({*purge.made, *news})), noted=noted)
            return Change({key: view[key].revision}, {key: encode(new)})
    return None


def remaining(view: View, purge: Purge, is_followed: bool = False) -> tuple[str, ...]:
    """A purge that follows cleans every disk itself, so theirs need only have been cleared."""
    identity = Identity(view, purge.table)
    found = {entry.name for entry in _kept_rows(view) if _has_old_rows(entry, purge, identity)}
    for name in purge.made:
        own = purge_of(view, key) if (key := purge_key(name)) in view else None
        is_left = own and (own.coordinators or own.workers) and not (is_followed and own.is_cleared)
        if own is None or own.rank <= _since(purge, name) or is_left or _has_leftovers(own):
            found.add(name)
    return tuple(sorted(found))


def _has_leftovers(purge: Purge) -> bool:
    """Those that every purge of the cluster has are left to the one that asks."""
    kinds = {each.kind for each in (purge.leftovers or {}).values()}
    return bool(purge.outputs or kinds & {"folder", "foreign"})


def added_from(view: View, folders: Collection[str], with_ended: bool = False) -> set[str]:
    """The tables whose sources lie in or around these folders, as those that COPYs wrote."""
    entries = (decode(view[key].value, Entry) for key in keys_under(view, TABLES) if folders)
    sources = [(e.name, e.source) for e in entries if not e.is_written and (e.chunks or with_ended)]
    for key in keys_under(view, HISTORIES) if folders and with_ended else ():
        name = unquote(key.removeprefix(HISTORIES))
        sources += ((name, source) for source in decode(view[key].value, History).sources)
    paths = [folder.split("/") for folder in folders]
    parts = ((name, source.rstrip("/").split("/")) for name, source in sources if source)
    return {name for name, source in parts if any(overlap(path, source) for path in paths)}


def among(purge: Purge, tables: Iterable[str]) -> tuple[str, ...]:
    """Its `made`, with these."""
    by_key = {purge_key(name): name for name in (*sorted(tables, reverse=True), *purge.made)}
    return tuple(sorted(name for key, name in by_key.items() if key != purge_key(purge.table)))


def _since(purge: Purge, name: str) -> float:
    return purge.noted.get(purge_key(name), purge.rank)


def _kept_rows(view: View) -> list[Entry]:
    entries = (decode(view[key].value, Entry) for key in view if key.startswith(TABLES))
    return [entry for entry in entries if entry.is_written and not entry.view]


def _has_old_rows(
    entry: Entry, purge: Purge, identity: Identity, suspects: Set[str] = frozenset()
) -> bool:
    name, origins, rank = entry.name.lower(), entry.origins or {}, purge.rank
    earlier = {key for key, read_at in origins.items() if read_at < rank}
    earlier -= {key for key, (_, stamp) in stamps_among(origins).items() if stamp not in earlier}
    return name != purge.table.lower() and (
        origins.get(origin_key(purge.table), rank) != rank
        or identity.is_among(earlier)
        or any(origins.get(origin_key(quoting), rank) < rank for quoting in QUOTING)
        or name in suspects
        or not origins.keys().isdisjoint(map(origin_key, suspects))
    )
