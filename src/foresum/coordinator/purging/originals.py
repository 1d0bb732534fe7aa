"""The erased files that still lie at an announced table's source, which a call only unlists.

A worker is looked at before a purge strikes it off, and again for each report. What it had stays in
the purge's record until that same worker shows it gone, or is forgotten.
"""

from collections.abc import Set
from functools import partial

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.purging import clearing, erasing
from foresum.model.catalog.entry import SourceState
from foresum.model.catalog.purge import MOST_NAMED, Purge, purge_key
from foresum.tables import ON_WORKERS

UNREAD = "(files that could not be read)"


async def review(
    store: JobStore,
    entries: Entries,
    refresher: Refresher,
    purge: Purge,
    due: Set[str] = frozenset(),
) -> None:
    """The `due` workers are about to be struck off."""
    entry, source = (await entries.read(purge.table))[0], purge.originals_at
    seen: dict[str, tuple[str, ...]] = {}
    if entry and entry.is_announced and (source == entry.source or not purge.originals):
        source, facts = entry.source, (refresher.histories, refresher.looker, entry)
        if found := await erasing.old_originals(*facts, await refresher.table(entry)):
            files, failed = found
            unread = failed | (due - files.keys() if source.startswith(ON_WORKERS) else set())
            seen = {holder: tuple(sorted(own)[:MOST_NAMED]) for holder, own in files.items()}
            seen |= {h: (*seen.get(h, purge.originals.get(h, ())), UNREAD) for h in unread}
        else:
            seen = dict.fromkeys(purge.originals, ())
    elif purge.originals:  # the table has ended, so only their paths tell them
        holders = purge.originals.keys() & set(refresher.looker.holders(source))
        looks = await refresher.looker.look(source, SourceState(), holders, is_thorough=True)
        for holder, listing in looks.seen.items():
            there = {file.path for file in listing.files}
            seen[holder] = tuple(
                path
                for path in purge.originals[holder]
                if path in there or (path == UNREAD and there)
            )
    rule = partial(clearing.note_originals, seen=seen, source=source)
    await store.settle(partial(rule, key=purge_key(purge.table), revision=purge.revision))


def named(purge: Purge) -> tuple[str, ...]:
    pairs = ((path, holder) for holder, own in purge.originals.items() for path in own)
    return tuple(sorted(f"{p} on {holder}" if holder else p for p, holder in pairs)[:MOST_NAMED])
