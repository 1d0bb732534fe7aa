"""Building a synopsis in this process, with all its packs in one store."""

from collections.abc import Iterable, Mapping
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.synopses.synopsis import Choice, Pack, Recipe, Synopsis, View
from foresum.model.table import Chunk, Table
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.lifecycle import Wanted, build
from foresum.synopses.reading import Kept, draw_chunk, read_chunk
from foresum.synopses.samples.calls import Reading
from foresum.synopses.samples.draw import Trial, between, profile, try_out
from foresum.synopses.samples.executor import DEFAULT_SIZES, Harvest, Sizes, spread_few
from foresum.synopses.samples.layers import rates_of
from foresum.synopses.samples.store import PackStore
from foresum.synopses.shards.building.local import LocalShards


def build_here(
    engine: Engine,
    source: ChunkSource,
    table: Table,
    seed: int,
    store: PackStore,
    sizes: Sizes = DEFAULT_SIZES,
    previous: Synopsis | None = None,
    wanted: Wanted | None = None,
) -> Synopsis:
    """A `previous` synopsis of the table, even under another seed, saves summarising it again.

    There are rollups and shards only if they are `wanted`.
    """
    with TemporaryDirectory() as folder:
        executor = _Alone(engine, source, table, store, Path(folder))
        shards = LocalShards(engine, source, table, store, Path(folder))
        wanted = wanted or Wanted(seed, rollups=False)
        synopsis = build(executor, shards, table, wanted, sizes, previous)
    for unused in executor.written - {pack.id for pack in synopsis.packs}:
        store.remove(unused)
    return synopsis


class _Alone:
    is_parallel, hands = False, 1

    def __init__(
        self, engine: Engine, source: ChunkSource, table: Table, store: PackStore, scratch: Path
    ) -> None:
        self._scratch, self._kept = scratch, Kept()
        self._reading = engine, source, table.layout
        self._layout, self._chunks = table.layout, table.by_id
        self._store = store
        self._drawn: dict[int, pa.Table] = {}
        self._derived: dict[int, dict[str, kinds.Layers]] = {}
        self.written: set[str] = set()

    def first_wave(self, chunks: list[Chunk]) -> int:
        return len(chunks)

    def publish(self, synopsis: Synopsis, at_once: bool = False) -> bool:
        """No job runs meanwhile."""
        return False

    def derive_while_dealing(self, chunks: Iterable[int], views: dict[str, View]) -> None:
        """Views are derived along with the samples here."""

    def expect_samples(self, chunks: list[Chunk]) -> None:
        """No job runs meanwhile."""

    def handy(self, chunks: list[Chunk]) -> list[Chunk]:
        return chunks

    def is_long(self, chunks: list[Chunk]) -> bool:
        return False

    def read(self, readings: Mapping[int, Reading]) -> Harvest:
        harvest = Harvest()
        for id, reading in readings.items():
            chunk, path = self._chunks[id], self._scratch / str(id)
            found, self._derived[id] = read_chunk(*self._reading, chunk, reading, path)
            self._kept.note(chunk, reading, found)
            harvest.add(chunk, found)
        return harvest

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]:
        return {c.id: try_out(self._layout, self._draw(c, recipe), recipe) for c in chunks}

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        self._drawn = {chunk.id: self._draw(chunk, recipe) for chunk in chunks}
        return {chunk: profile(drawn, recipe) for chunk, drawn in self._drawn.items()}

    def _draw(self, chunk: Chunk, recipe: Recipe) -> pa.Table:
        is_kept = self._kept.covers(self._layout, chunk, recipe)
        path = self._scratch / str(chunk.id) if is_kept else None
        return draw_chunk(*self._reading, chunk, recipe, path)

    def choose(self, chunks: list[Chunk], choice: Choice) -> list[View]:
        choose = partial(
            kinds.choose, *self._reading[:2], replace(choice, chunks=spread_few(chunks))
        )
        return [view for number in range(len(kinds.KINDS)) for view in choose(number)]

    def pack(self, orders: list[Pack], source: Recipe | Mapping[str, View]) -> list[Pack]:
        def rows(order: Pack, chunk: int) -> pa.Table:
            if isinstance(source, Recipe):
                return between(self._drawn[chunk], order.part, *rates_of(source, order))
            return self._derived[chunk][order.part][order.layer]

        views = {} if isinstance(source, Recipe) else source
        return [
            self._write(
                o, *kinds.pack_of(self._layout, views.get(o.part), [rows(o, c) for c in o.chunks])
            )
            for o in orders
        ]

    def merge(self, orders: list[tuple[Pack, list[Pack]]], views: Mapping[str, View]) -> list[Pack]:
        def write(order: Pack, parts: list[Pack]) -> Pack:
            stored = {part: self._store.fetch_bytes(part.id) for part in parts}
            engine, view = self._reading[0], views.get(order.part)
            return self._write(order, *kinds.merged_pack(engine, self._layout, view, order, stored))

        return [write(*order) for order in orders]

    def find(self, packs: list[Pack]) -> list[Pack]:
        return [pack for pack in packs if self._store.has(pack.id)]

    def _write(self, order: Pack, rows: int, data: bytes) -> Pack:
        self.written.add(order.id)
        self._store.save(order.id, data)
        return replace(order, rows=rows, size=len(data), holders=("here",))
