"""Building shards in this process, with all their segments in one store."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.synopses.shards import Facts, ShardedRollup, Shards, Span
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Chunk, Table
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.executor import spread_few
from foresum.synopses.samples.store import PackStore
from foresum.synopses.shards.building import choosing, dealer, records, writer
from foresum.synopses.shards.building.calls import Chosen, Deal, Lesson, RollupLesson
from foresum.synopses.shards.building.upkeep import Stored
from foresum.synopses.shards.rollups.choosing import choose_rollups


class LocalShards:
    """A `ShardExecutor` that keeps a span's parcels in memory."""

    spans_at_once = totals_at_once = 1

    def __init__(
        self, engine: Engine, source: ChunkSource, table: Table, store: PackStore, scratch: Path
    ) -> None:
        self._engine, self._source, self._table = engine, source, table
        self._store, self._scratch = store, scratch

    def choose(self, chunks: list[Chunk], choice: Choice, lesson: Lesson) -> Chosen | None:
        packs = [self._store.fetch_bytes(pack.id) for pack in lesson.sample]
        choice, path = replace(choice, chunks=spread_few(chunks)), self._scratch / "trial"
        return choosing.choose(self._engine, self._source, choice, lesson, packs, path)

    def choose_rollups(
        self, chunks: list[Chunk], choice: Choice, lesson: RollupLesson
    ) -> list[ShardedRollup]:
        choice = replace(choice, chunks=spread_few(chunks))
        return choose_rollups(self._engine, self._source, choice, lesson, self._store.folder)

    def lost(self, shards: Shards) -> set[tuple[str, int]]:
        return {shards.segments[id] for id in shards.segments.keys() - self._store.on_disk()}

    def deal(self, shards: Shards, span: Span, only: list[int] | None = None) -> Stored:
        wanted = only or span.shards_of(shards.sharding)
        parts, refused = defaultdict[int, list[memoryview]](list), ChunkSet()
        for id in span.chunks:
            if (dealt := self._deal_chunk(shards, span, wanted, id)) is None:
                refused |= ChunkSet([id])
            for slot, part in dealt or ():
                parts[slot].append(part)
        span = replace(span, chunks=ChunkSet() if only and refused else span.chunks - refused)
        facts = {}
        for place, shard in enumerate(wanted if span.chunks else ()):
            path, engine = self._path(shards, span, shard), self._engine
            own = {
                self._scratch / f"part{n}": parts.pop(place * span.fan + n, [])
                for n in range(span.fan)
            }
            if span.rollup:
                rows = sum(writer.add_up_part(engine, at, span, each) for at, each in own.items())
                facts[shard] = writer.write_totals(path, span, list(own), rows)
            else:
                facts[shard] = writer.write_parts(
                    engine, path, shards.sharding, span, *own.values()
                )
            self._store.register(path.stem)
        return Stored(span.chunks, refused, facts, (("here",),) * shards.sharding.count)

    def _deal_chunk(
        self, shards: Shards, span: Span, wanted: list[int], id: int
    ) -> list[records.Part] | None:
        def put(parts: Iterable[records.Part]) -> tuple[str, int]:
            parcels.append(list(parts))
            return str(len(parcels) - 1), 0

        parcels: list[list[records.Part]] = []
        table, slots = self._table, np.array(wanted, np.uint16).tobytes()
        call = Deal(
            "", table.layout, [table.by_id[id]], False, shards.sharding, span.columns, slots
        )
        made = dealer.deal(self._engine, self._source, call.of_span(span), put)
        return None if made.is_refused else [part for n in made.sizes for part in parcels[int(n)]]

    def merge(self, shards: Shards, span: Span, parts: Sequence[Span]) -> dict[int, Facts] | None:
        facts = {}
        for shard in range(shards.sharding.count):
            paths = [(part, self._path(shards, part, shard)) for part in parts]
            rows = writer.from_segments(self._engine, span, paths)
            facts[shard] = self._write(shards, span, shard, rows)
        return facts

    def tally(self, shards: Shards) -> dict[int, Facts]:
        return {
            shard: facts
            for shard in range(shards.sharding.count)
            if (facts := writer.tally([self._path(shards, span, shard) for span in shards.spans]))
        }

    def _path(self, shards: Shards, span: Span, shard: int) -> Path:
        return self._store.path(shards.sharding.segment_id(span.name, shard))

    def _write(self, shards: Shards, span: Span, shard: int, rows: pa.Table) -> Facts:
        facts = writer.write(path := self._path(shards, span, shard), shards.sharding, span, rows)
        self._store.register(path.stem)
        return facts
