"""Taking from a table what it has learnt of the large keys of a table that was purged.

Nothing records which table taught a key. So a purge takes each that no table still has as its own.
"""

from collections.abc import Iterable, Set

from msgspec.structs import replace

from foresum.model.catalog.entry import Entry
from foresum.model.synopses.shards import Shards, heavy_list, marks_in
from foresum.model.synopses.synopsis import Synopsis


def live_keys(entries: Iterable[Entry]) -> set[int]:
    return marks_in(b"".join(keys for entry in entries for keys in entry.large_keys.values()))


def entry_within(entry: Entry, live: Set[int]) -> Entry:
    kept = {name: heavy_list(marks_in(keys) & live) for name, keys in entry.others_keys.items()}
    return replace(entry, others_keys=kept)


def dead_keys(synopsis: Synopsis, live: Set[int]) -> set[int]:
    """Gives the marks of the keys that it lists only for the sake of a table that has lost them."""
    own = (each.large_keys for each in synopsis.generations if not _borrows(each))
    listed = set[int]().union(*(each.large_keys for each in synopsis.thin if _borrows(each)))
    return listed.difference(live, *own)


def without_rows_of(synopsis: Synopsis, dead: Set[int]) -> Synopsis:
    """Drops the thin shards that were dealt for any of those keys."""
    return replace(synopsis, thin=tuple(s for s in synopsis.thin if dead.isdisjoint(s.large_keys)))


def without_marks(synopsis: Synopsis, dead: Set[int]) -> Synopsis:
    """This is for a job that has ended, which is planned again but reads no shards."""

    def trimmed(shards: Shards) -> Shards:
        heavy = heavy_list(marks_in(shards.sharding.heavy) - dead)
        return replace(shards, sharding=replace(shards.sharding, heavy=heavy))

    return synopsis.with_generations(trimmed)


def _borrows(shards: Shards) -> bool:
    return bool(shards.sharding.thin and shards.sharding.keeps_spread)
