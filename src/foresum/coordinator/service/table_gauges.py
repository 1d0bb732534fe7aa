"""The metrics of tables, their builds and their purges, each added up over all tables."""

import asyncio
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, get_args

from prometheus_client import Gauge

from foresum.coordinator.purging.made import remaining
from foresum.coordinator.tables.health import (
    BuildState,
    Censuses,
    Freshness,
    build_state,
    freshness,
)
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import View
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import Purge
from foresum.model.errors import Error

OPERATOR = Caller("", manages_cluster=True, manages_all_jobs=True)
PATIENCE = 2.0
"""For synopses and tables to load. Their gauges are otherwise left as they were."""


class TableGauges:
    def __init__(
        self,
        catalog: Catalog,
        censuses: Censuses,
        purges: Mapping[str, Purge],
        view: View,
        **options: Any,
    ) -> None:
        self._catalog, self._censuses, self._purges = catalog, censuses, purges
        self._tables = Gauge("tables", "By freshness", ["freshness"], **options)
        self._bytes = Gauge("table_bytes", "Of all tables' files", **options)
        self._builds = Gauge("builds", "Tables, by the state of their build", ["state"], **options)
        self._unbuilt = Gauge("unsampled_chunks", "Of tables that want samples", **options)
        self._synopses = Gauge("synopsis_bytes", "Of all tables", ["kind"], **options)
        self._short = Gauge("short_files", "With too few copies on live workers", **options)
        self._unreachable = Gauge("unreachable_files", "With no copy on a live worker", **options)
        self._short_shards = Gauge("short_shards", "With too few whole copies", **options)
        self._unclean = Gauge("purge_pending_nodes", "That a purge has yet to clean", **options)
        self._left = Gauge("purges_left", "That wait for an operator", **options)
        self._view = view

    async def read(self) -> None:
        entries = list(map(self._catalog.following.describe, self._catalog.access.tables(OPERATOR)))
        for word in get_args(Freshness):
            self._tables.labels(word).set(sum(freshness(entry) == word for entry in entries))
        for word in get_args(BuildState):
            self._builds.labels(word).set(sum(build_state(entry) == word for entry in entries))
        self._bytes.set(sum(entry.size for entry in entries))
        purges = self._purges.values()
        self._unclean.set(len({node for p in purges for node in p.coordinators | p.workers}))
        self._left.set(sum(bool(p.unseen or (p.made and remaining(self._view, p))) for p in purges))
        with suppress(Error, TimeoutError):
            reads = self._read_synopses(entries), self._read_copies(entries)
            await asyncio.wait_for(asyncio.gather(*reads), PATIENCE)

    async def _read_copies(self, entries: list[Entry]) -> None:
        counts = [await self._catalog.count_short(entry) for entry in entries]
        self._short.set(sum(short for short, _ in counts))
        self._unreachable.set(sum(none for _, none in counts))
        self._short_shards.set(sum([await self._catalog.count_short_shards(e) for e in entries]))

    async def _read_synopses(self, entries: list[Entry]) -> None:
        sizes, unsampled = Counter[str](), 0
        for entry in entries:
            parts = await self._censuses.of(entry)
            sizes.update({kind: part.size for kind, part in parts.items()})
            if entry.samples and not entry.sampled:
                unsampled += entry.chunks - (parts["samples"].chunks if "samples" in parts else 0)
        self._unbuilt.set(unsampled)
        self._synopses.clear()
        for kind, size in sizes.items():
            self._synopses.labels(kind).set(size)
