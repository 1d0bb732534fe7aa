"""Has the files read again that no inode tells apart, as on FUSE, SMB and 9p.

There, a file may take the place of another of its size and stamp, and no listing shows it. A scan
would notice, but rollups, shards, pruning and reuse read no file. So the fingerprints of *twins*,
which share a size and a stamp in one table, are checked every few seconds, and every such file is
read whole about once a day. Nothing tells a swap from damage, so a file that fails is not taken as
it now is. It makes its table stale.
"""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress

from foresum.coordinator.files.reconcile import BATCH_FILES, SLOWEST_BYTES_S
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.table import Chunk, Table
from foresum.system import Background
from foresum.tables.sources.scrubbing import Scrub
from foresum.tables.stores import s3

ROUND_SECONDS = 5.0
FIRST_PASS_SECONDS, PASS_SECONDS, BYTES_S = 600.0, 86_400.0, 4e6


class Scrubs:
    def __init__(self, refresher: Refresher) -> None:
        self._refresher, self._by_lineage = refresher, dict[str, _Scrubber]()

    def look_after(self, entries: dict[str, Entry]) -> None:
        """Those that have a source, by lineage."""
        for lineage in self._by_lineage.keys() - entries.keys():
            self._by_lineage.pop(lineage).background.cancel()
        for lineage, entry in entries.items():
            if lineage in self._by_lineage:
                self._by_lineage[lineage].entry = entry
            elif not s3.is_url(entry.source):
                self._by_lineage[lineage] = _Scrubber(self._refresher, entry)

    def doubts(self, entry: Entry) -> set[str]:
        if not ((scrubber := self._by_lineage.get(entry.lineage)) and scrubber.suspects):
            return set()
        return {
            f"{in_brief({chunk.path for chunk in scrubber.suspects.values()})} is damaged, or is "
            "another file of the same size and time (put it back, or touch it to have it count)"
        }


class _Scrubber:
    def __init__(self, refresher: Refresher, entry: Entry) -> None:
        self._refresher, self.entry = refresher, entry
        self._chunks: dict[int, Chunk] = {}
        """Those that have a copy with no inode."""
        self.suspects: dict[tuple[int, bool], Chunk] = {}
        """By id, and by whether the check that failed was of every byte."""
        self.background = Background()
        self.background.start(self._watch_twins())
        self.background.start(self._read_through())

    async def _watch_twins(self) -> None:
        version, twins = None, list[Chunk]()
        while True:
            with suppress(Error):
                if (entry := self.entry).table not in (None, version):
                    table = await self._refresher.table(entry)
                    self._chunks, twins = await asyncio.to_thread(_unnumbered, table)
                    version = entry.table
                self.suspects = {key: c for key, c in self.suspects.items() if self._counts(c)}
                await self._check(twins, is_whole=False)
            await asyncio.sleep(ROUND_SECONDS)

    async def _read_through(self) -> None:
        await asyncio.sleep(FIRST_PASS_SECONDS)
        while True:
            for id in list(self._chunks):
                await self._read(id)
            for _ in range(round(PASS_SECONDS / FIRST_PASS_SECONDS)):
                await asyncio.sleep(FIRST_PASS_SECONDS)
                for id in [id for id, is_whole in self.suspects if is_whole]:
                    await self._read(id)

    async def _read(self, id: int) -> None:
        if chunk := self._chunks.get(id):
            with suppress(Error):
                await self._check([chunk], is_whole=True)
            await asyncio.sleep(chunk.size / BYTES_S)

    async def _check(self, chunks: list[Chunk], is_whole: bool) -> None:
        """Every live original. One sound copy is enough, as a read would fall back on it."""
        workers, by_holder = self._refresher.looker.workers, defaultdict[str, list[Chunk]](list)
        for chunk in chunks:
            for holder, _, _ in chunk.copies:
                if not holder or holder in workers.live:
                    by_holder[holder].append(chunk)
        orders = [
            (Scrub(own[start : start + BATCH_FILES], is_whole), [holder] if holder else [])
            for holder, own in by_holder.items()
            for start in range(0, len(own), BATCH_FILES)
        ]
        seconds = CALL_SECONDS + is_whole * sum(chunk.size for chunk in chunks) / SLOWEST_BYTES_S
        calls = [(order, only, seconds) for order, only in orders]
        replies = await ask_each(workers, calls, list[int], gives_way=True) if calls else []
        failed = Counter(id for reply in replies for id in reply)
        asked = Counter(chunk.id for own in by_holder.values() for chunk in own)
        for chunk in chunks:
            if failed[chunk.id] < asked[chunk.id]:
                self.suspects.pop((chunk.id, is_whole), None)
            elif failed[chunk.id]:
                self.suspects[chunk.id, is_whole] = chunk

    def _counts(self, chunk: Chunk) -> bool:
        return chunk.id in self._chunks and self._chunks[chunk.id].stamps == chunk.stamps


def _unnumbered(table: Table) -> tuple[dict[int, Chunk], list[Chunk]]:
    """By id, the files that have a copy with no inode. Then the twins among them."""
    files = (chunk for chunk in table.chunks if chunk.stamps and not s3.is_url(chunk.path))
    chunks = {chunk.id: chunk for chunk in files if not all(chunk.inodes or [0])}
    alike = defaultdict[tuple[str, int, int], list[Chunk]](list)
    for chunk in chunks.values():
        for holder, stamp, _ in chunk.copies:
            alike[holder, stamp, chunk.size].append(chunk)
    return chunks, list({c.id: c for some in alike.values() if some[1:] for c in some}.values())
