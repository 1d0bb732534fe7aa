"""How a table stands, in the few words that metrics and system tables share."""

import asyncio
from collections.abc import Mapping, Set
from contextlib import suppress
from typing import Literal

from async_lru import alru_cache

from foresum.blobs import Blobs
from foresum.model.catalog.entry import Entry
from foresum.model.errors import NotFound
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses.census import KindTotals, census

Freshness = Literal["fresh", "stale", "uploaded", "view"]
BuildState = Literal["stored", "building", "delayed", "failed", "none"]


def freshness(entry: Entry) -> Freshness:
    """Of an entry that `Following` has described."""
    if entry.is_lookup:
        return "view" if entry.view else "uploaded"
    return "stale" if entry.refresh_problem else "fresh"


def build_state(entry: Entry) -> BuildState:
    if not entry.samples:
        return "none"
    if entry.problem or entry.delay:
        return "failed" if entry.problem else "delayed"
    return "stored" if entry.sampled else "building"


def count_short_shards(shards: Shards, disks: Mapping[str, Set[str]]) -> int:
    """How many shards are whole on fewer of their holders than the pool could give them."""
    copies = max([COPIES, *map(len, shards.holders)])
    whole = [set(disks.keys() & names) for names in shards.holders]
    for id, (_, shard) in shards.segments.items():
        whole[shard] = {name for name in whole[shard] if id in disks[name]}
    return sum(len(names) < min(copies, len(disks) or 1) for names in whole)


class Censuses:
    def __init__(self, blobs: Blobs) -> None:
        self._versions, self._of = blobs.versions, alru_cache(1024)(self._take)

    async def of(self, entry: Entry) -> dict[str, KindTotals]:
        with suppress(NotFound):  # one that is lost is about to be built again
            return await self._of(entry.synopsis) if entry.synopsis else {}
        return {}

    async def _take(self, blob: str) -> dict[str, KindTotals]:
        return await asyncio.to_thread(census, await self._versions.load(blob, Synopsis))
