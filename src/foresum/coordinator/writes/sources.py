"""Bounds a table's record of where its rows came from, however many loads it has had."""

from collections import defaultdict
from collections.abc import Container, Iterable
from hashlib import blake2b

from foresum.coordinator.access.identity import (
    id_key,
    id_of,
    ids_among,
    live_ids,
    live_name,
    names_had,
)
from foresum.coordinator.access.rules import seen_in
from foresum.ledger import View
from foresum.model.catalog.access import ENDED, Source
from foresum.model.catalog.entry import RENAMED, Entry, is_name, key_of
from foresum.model.codec import encode
from foresum.model.job import Job

MOST_SOURCES, MOST_IDS = 2000, 64
FOLDED = ""
"""No table has this name."""


def made_from(view: View, sources: tuple[Source, ...], job: Job) -> tuple[Source, ...]:
    """Of too many, it folds those of dropped tables, and then all that this job did not read.

    A fold is a digest, so it stands for itself alone. A folded column is new if it comes again.
    """
    if len(sources) <= MOST_SOURCES:
        return sources
    read = {source._replace(id="") for seen in seen_in(job) for source in seen.made_from}
    tables = {seen.table.lower() for seen in seen_in(job)}
    kept = {s for s in sources if s.table in tables and s.column[:1] != "*"}
    kept.update(s for s in sources if s._replace(id="") in read)
    live = {t for t in {s.table for s in sources} - {FOLDED} if key_of(t) in view}
    if len(with_live := kept.union(s for s in sources if s.table in live)) <= MOST_SOURCES:
        kept = with_live
    by_owner = defaultdict[str, list[Source]](list)
    for source in (source for source in sources if source not in kept):
        by_owner[source.owner].append(source)
    return tuple(sorted([*kept, *(_folded(owner, own) for owner, own in by_owner.items())]))


def without_ended_ids(view: View, sources: tuple[Source, ...]) -> tuple[Source, ...]:
    """So that a staging table which is made anew for each load is listed once."""
    names = {source.id: source.table for source in sources if source.id not in ("", ENDED)}
    ended = {id for id, name in names.items() if not (is_name(name) and live_name(view, id, name))}
    found = {source._replace(id=ENDED) if source.id in ended else source for source in sources}
    return tuple(sorted(found - {source._replace(id="") for source in found if source.id}))


def _folded(owner: str, sources: list[Source]) -> Source:
    if len(sources) == 1 and sources[0].table == FOLDED:
        return sources[0]
    return Source(FOLDED, owner, blake2b(encode(sources), digest_size=16).hexdigest())


def origins(
    view: View, origins: dict[str, float], drafted: Iterable[Entry], written: Container[str] = ()
) -> dict[str, float]:
    """The id of a table that has ended under its only name says no more than that name does.

    `written` has the keys that the transaction is to write.
    """
    if len(ids := ids_among(origins)) <= MOST_IDS:
        return origins
    ids -= live_ids(view) | {id_of(entry.name, entry.guard) for entry in drafted}
    needless = {id_key(id) for id in ids if not (names_had(view, id) or RENAMED + id in written)}
    return {key: rank for key, rank in origins.items() if key not in needless}
