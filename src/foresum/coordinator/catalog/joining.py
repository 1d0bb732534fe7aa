"""Which of a table's columns jobs are likely to join on, before any has: the ids that it shares."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import permutations

from async_lru import alru_cache

from foresum.coordinator.catalog.entries import Entries
from foresum.model.entry import Entry
from foresum.model.errors import Error
from foresum.model.table import Table
from foresum.model.tuning import RollupTuning
from foresum.synopses.samples.weights import names_a_thing
from foresum.synopses.shards.dealing import KEY_TYPES

MOST_TABLES = 64
"""Only so many of the largest tables are compared."""
TEXT_ROW_BYTES = 50
"""A row is guessed to take so many bytes, if a table's rows have not been counted."""


class SharedIds:
    def __init__(self, entries: Entries, tuning: RollupTuning) -> None:
        self._entries, self._tuning = entries, tuning
        self._columns = alru_cache(maxsize=2 * MOST_TABLES)(self._load_columns)

    async def of(self, entries: Sequence[Entry]) -> dict[str, set[str]]:
        """Gives by lineage the columns that are named like ids, and that another table has too.

        Neither table is a lookup, and one of them is large enough for shards. Tables with just the
        same columns are seldom joined, so they do not count for each other.
        """
        tables = [e for e in entries if e.wants_synopses and not (e.lookup or e.is_deferred)]
        tables = sorted(tables, key=lambda entry: -entry.size)[:MOST_TABLES]
        least = self._tuning.least_layout_rows
        large = {e.lineage for e in tables if (e.rows or e.size / TEXT_ROW_BYTES) >= least}
        columns, shared = {}, defaultdict[str, set[str]](set)
        for entry in tables if large and tables[1:] else ():
            with suppress(Error):
                columns[entry.lineage] = await self._columns(entry.table)
        for (own, (names, ids)), (other, (their_names, theirs)) in permutations(columns.items(), 2):
            if names != their_names and not large.isdisjoint([own, other]):
                shared[own] |= ids & theirs
        return shared

    async def _load_columns(self, blob: str | None) -> tuple[int, set[str]]:
        """Gives a hash of a table's columns, and the names of those that look like ids."""
        columns = (await self._entries.load(blob, Table)).layout.columns
        ids = {c.name for c in columns if c.type in KEY_TYPES and names_a_thing(c.name)}
        return hash(tuple(column.name for column in columns)), ids
