"""Commits what has been learnt of files' copies, however often their table changes meanwhile.

Finding that out takes time in proportion to the table, so it cannot be done again after each
writer's commit. It is played onto the newest version instead, chunk by chunk. Only what concerns a
chunk that has itself changed is left to the next round.
"""

import asyncio
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import Unavailable
from foresum.model.table import Table
from foresum.tables.replicas import with_chunks


class State(NamedTuple):
    table: Table
    places: SourceState


class Amender(Protocol):
    """See `Refresher`."""

    async def table(self, entry: Entry) -> Table: ...
    async def places(self, entry: Entry) -> SourceState: ...
    async def amend(self, entry: Entry, table: Table, places: SourceState) -> Entry | None: ...


async def record(
    refresher: Amender, entries: Entries, entry: Entry, ours: State
) -> tuple[Entry, bool]:
    """`ours` differs from the entry only in its copies. Also says if all of it could be taken."""
    base, state = State(await refresher.table(entry), await refresher.places(entry)), ours
    first, is_whole = entry, True
    changed = await asyncio.to_thread(_changed, base.table, ours.table)
    while True:
        entry, _ = await entries.require(first.name)
        if (entry.lineage, entry.follow) != (first.lineage, first.follow):
            raise Unavailable(f"{first.name} has been replaced or converted")
        if entry.survey != first.survey:
            newest = State(await refresher.table(entry), await refresher.places(entry))
            state, is_whole = await asyncio.to_thread(played_onto, newest, base, ours, changed)
        if new := await refresher.amend(entry, *state):
            return new, is_whole


def _changed(base: Table, ours: Table) -> list[int]:
    pairs = zip(base.chunks, ours.chunks, strict=True) if ours is not base else ()
    return [old.id for old, new in pairs if old is not new and old != new]


def played_onto(
    newest: State, base: State, ours: State, changed: Collection[int]
) -> tuple[State, bool]:
    """With our changes since the `base`, and whether with all. `changed` has our chunks' ids."""
    skipped = set[str]()

    def is_untouched(path: str) -> bool:
        if not (is_so := newest.table.by_path.get(path) == base.table.by_path.get(path)):
            skipped.update([path] * (path in newest.table.by_path))
        return is_so

    chunks = {id: c for id in changed if is_untouched((c := ours.table.by_id[id]).path)}
    new, old, own = newest.places, base.places, ours.places
    tops = {h: own.lost.get(h, {}) | new.lost.get(h, {}) for h in own.lost.keys() | new.lost.keys()}
    lost = _merged(new.lost, old.lost, own.lost, is_untouched)
    drained = dict(new.drained.items() - (old.drained.items() - own.drained.items()))
    places = replace(
        new,
        lost={holder: {p: tops[holder][p] for p in paths} for holder, paths in lost.items()},
        pending=_merged(new.pending, old.pending, own.pending, is_untouched),
        rotten=_merged(new.rotten, old.rotten, own.rotten, lambda _: True),
        drained=drained | dict(own.drained.items() - old.drained.items()),
    )
    return State(with_chunks(newest.table, chunks), places), not skipped


def _merged(
    newest: Mapping[str, Collection[str]],
    base: Mapping[str, Collection[str]],
    ours: Mapping[str, Collection[str]],
    may_change: Callable[[str], bool],
) -> dict[str, list[str]]:
    """By holder."""
    found = {}
    for holder in newest.keys() | ours.keys():
        old, own = set(base.get(holder, ())), set(ours.get(holder, ()))
        changed = set(filter(may_change, old ^ own))
        if items := set(newest.get(holder, ())) - changed | changed & own:
            found[holder] = sorted(items)
    return found
