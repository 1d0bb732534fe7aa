"""Which of a table's columns jobs are likely to join on, before any has: the ids that it shares."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import permutations

from async_lru import alru_cache

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.synopses.shards import heavy_list, marks_in
from foresum.model.table import Table
from foresum.model.tuning import RollupTuning
from foresum.synopses.samples.weights import names_a_thing
from foresum.synopses.shards.dealing import KEY_TYPES

MOST_TABLES = 64
"""Only so many of the largest tables are compared."""
TEXT_ROW_BYTES = 50
"""A row is guessed to take so many bytes, if a table's rows have not been counted."""
MOST_KEYS = 1024
"""A table keeps the rows of no more of the other tables' large keys."""

Shared = dict[str, bytes]
"""A table's shared ids, each with the other tables' large keys, as in `Entry.others_keys`."""


def is_news(entry: Entry, shared: Shared) -> bool:
    """Whether the table's thin shards were chosen without some of these ids or keys."""
    return any(
        name not in entry.joined or not marks_in(keys) <= marks_in(entry.others_keys.get(name, b""))
        for name, keys in shared.items()
    )


def is_compared(entry: Entry) -> bool:
    return entry.wants_synopses and not (entry.lookup or entry.is_deferred)


class SharedIds:
    def __init__(self, entries: Entries, tuning: RollupTuning) -> None:
        self._entries, self._tuning = entries, tuning
        self._columns = alru_cache(maxsize=2 * MOST_TABLES)(self._load_columns)
        self._last: tuple[object, dict[str, Shared]] = None, {}

    async def of(self, entries: Sequence[Entry]) -> dict[str, Shared]:
        """Gives by lineage the columns that are named like ids, and that another table has too.

        Neither table is a lookup, and one of them is large enough for shards. Tables with just the
        same columns are seldom joined, so they do not count for each other.
        """
        tables = sorted(filter(is_compared, entries), key=lambda entry: -entry.size)[:MOST_TABLES]
        least = self._tuning.least_sharded_rows
        large = {e.lineage for e in tables if (e.rows or e.size / TEXT_ROW_BYTES) >= least}
        columns, shared = {}, defaultdict[str, Shared](dict)
        for entry in tables if large and tables[1:] else ():
            with suppress(Error):
                columns[entry.lineage] = await self._columns(entry.table)
        keys = {entry.lineage: entry.large_keys for entry in tables}
        if (question := (columns, large, keys)) == self._last[0]:
            return self._last[1]
        self._last = question, shared
        for (own, (names, ids)), (other, (their_names, theirs)) in permutations(columns.items(), 2):
            if names != their_names and not large.isdisjoint([own, other]):
                for name in ids & theirs:
                    marks = marks_in(shared[own].get(name, b"") + keys[other].get(name, b""))
                    shared[own][name] = heavy_list(marks)[: 4 * MOST_KEYS]
        return shared

    async def _load_columns(self, blob: str | None) -> tuple[int, set[str]]:
        """Gives a hash of a table's columns, and the names of those that look like ids."""
        columns = (await self._entries.load(blob, Table)).layout.columns
        ids = {c.name for c in columns if c.type in KEY_TYPES and names_a_thing(c.name)}
        return hash(tuple(column.name for column in columns)), ids
