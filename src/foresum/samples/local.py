"""Building a synopsis in this process, with all its packs in one store."""

import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.synopsis import Pack, Recipe, Synopsis
from foresum.model.table import Chunk, Table
from foresum.samples.build import build
from foresum.samples.draw import Trial, between, draw, profile, try_out
from foresum.samples.executor import DEFAULT_SIZES, Sizes
from foresum.samples.layers import rates_of
from foresum.samples.packfile import rows_of, write_pack
from foresum.samples.store import PackStore
from foresum.samples.summary import summarise
from foresum.scan.source import ChunkSource


def build_here(
    engine: Engine,
    source: ChunkSource,
    table: Table,
    seed: int,
    store: PackStore,
    sizes: Sizes = DEFAULT_SIZES,
    previous: Synopsis | None = None,
) -> Synopsis:
    """A `previous` synopsis of the table, even under another seed, saves summarising it again."""
    executor = _Alone(engine, source, table, store)
    synopsis = build(executor, table, seed, sizes, previous)
    for unused in executor.written - {pack.id for pack in synopsis.packs}:
        store.remove(unused)
    return synopsis


class _Alone:
    def __init__(self, engine: Engine, source: ChunkSource, table: Table, store: PackStore) -> None:
        self._reading = engine, source, table.layout
        self._layout = table.layout
        self._store = store
        self._drawn: dict[int, pa.Table] = {}
        self.written: set[str] = set()

    def summarise(self, chunks: list[Chunk]) -> list[pa.Table]:
        return [summarise(*self._reading, chunk) for chunk in chunks]

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]:
        return {chunk.id: try_out(*self._reading, chunk, recipe) for chunk in chunks}

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        self._drawn = {chunk.id: draw(*self._reading, chunk, recipe) for chunk in chunks}
        return {chunk: profile(drawn, recipe) for chunk, drawn in self._drawn.items()}

    def pack(self, orders: list[Pack], recipe: Recipe) -> list[Pack]:
        def rows(order: Pack) -> pa.Table:
            rates = rates_of(recipe, order)
            return pa.concat_tables(
                between(self._drawn[c], order.sample, *rates) for c in order.chunks
            )

        return [self._write(order, rows(order)) for order in orders]

    def merge(self, orders: list[tuple[Pack, list[Pack]]]) -> list[Pack]:
        return [
            self._write(
                order, rows_of((self._store.fetch_bytes(p.id) for p in parts), order.chunks)
            )
            for order, parts in orders
        ]

    def find(self, packs: list[Pack]) -> list[Pack]:
        return [pack for pack in packs if self._store.has(pack.id)]

    def _write(self, order: Pack, rows: pa.Table) -> Pack:
        self.written.add(order.id)
        data = write_pack(self._layout, rows)
        self._store.save(order.id, data)
        return replace(order, rows=len(rows), size=len(data), holders=("here",))
