"""Bounds a table's record of where its rows came from, however many loads it has had."""

from collections import defaultdict
from collections.abc import Iterable
from hashlib import blake2b

from foresum.coordinator.access.identity import id_key, id_of, ids_among, live_ids, names_had
from foresum.coordinator.access.rules import seen_in
from foresum.ledger import View
from foresum.model.catalog.access import Source
from foresum.model.catalog.entry import Entry, key_of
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
    read = {source for seen in seen_in(job) for source in seen.made_from}
    tables = {seen.table.lower() for seen in seen_in(job)}
    kept = {s for s in sources if s in read or (s.table in tables and s.column[:1] != "*")}
    live = {t for t in {s.table for s in sources} - {FOLDED} if key_of(t) in view}
    if len(with_live := kept.union(s for s in sources if s.table in live)) <= MOST_SOURCES:
        kept = with_live
    by_owner = defaultdict[str, list[Source]](list)
    for source in (source for source in sources if source not in kept):
        by_owner[source.owner].append(source)
    return tuple(sorted([*kept, *(_folded(owner, own) for owner, own in by_owner.items())]))


def _folded(owner: str, sources: list[Source]) -> Source:
    if len(sources) == 1 and sources[0].table == FOLDED:
        return sources[0]
    return Source(FOLDED, owner, blake2b(encode(sources), digest_size=16).hexdigest())


def origins(view: View, origins: dict[str, float], drafted: Iterable[Entry]) -> dict[str, float]:
    """The id of a table that has ended under its only name says no more than that name does."""
    if len(ids := ids_among(origins)) <= MOST_IDS:
        return origins
    ids -= live_ids(view) | {id_of(entry.name, entry.guard) for entry in drafted}
    needless = {id_key(id) for id in ids if not names_had(view, id)}
    return {key: rank for key, rank in origins.items() if key not in needless}
