"""Which of a table's columns jobs are likely to join on, before any has: the ids that it shares."""

from collections.abc import Sequence
from contextlib import suppress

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


class SharedIds:
    def __init__(self, entries: Entries, tuning: RollupTuning) -> None:
        self._entries, self._tuning = entries, tuning
        self._columns = alru_cache(maxsize=2 * MOST_TABLES)(self._load_columns)

    async def of(self, entries: Sequence[Entry]) -> dict[str, set[str]]:
        """Gives by lineage the columns that are named like ids, and that another large table has.

        Tables with just the same columns are seldom joined, so they do not count for each other.
        """
        large = [e for e in entries if e.wants_synopses and not (e.lookup or e.is_deferred)]
        large = sorted(large, key=lambda entry: -entry.size)[:MOST_TABLES]
        able = [e for e in large if e.rollups and not 0 < e.rows < self._tuning.least_layout_rows]
        columns = {}
        for entry in large if able and large[1:] else ():
            with suppress(Error):
                columns[entry.lineage] = await self._columns(entry.table)
        shared = {}
        for lineage in columns.keys() & {entry.lineage for entry in able}:
            names, ids = columns[lineage]
            others = (ids & theirs for all, theirs in columns.values() if all != names)
            shared[lineage] = set[str]().union(*others)
        return shared

    async def _load_columns(self, blob: str | None) -> tuple[int, set[str]]:
        """Gives a hash of a table's columns, and the names of those that look like ids."""
        columns = (await self._entries.load(blob, Table)).layout.columns
        ids = {c.name for c in columns if c.type in KEY_TYPES and names_a_thing(c.name)}
        return hash(tuple(column.name for column in columns)), ids
