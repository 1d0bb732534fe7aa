"""What a build does with many small chunks at once.

Reading a chunk takes some tens of milliseconds however small it is, nearly all in setting up its
readers. So a table of many small files is read in *bundles*: one query loads some hundreds, and
each reader makes one pass over them all. Each chunk gets just what it would have got alone.

Whether a chunk is bundled depends only on its table, as a float's total may differ in its last bits
between the two ways. A bundle that fails for any reason is done again chunk by chunk.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from contextlib import closing, suppress
from copy import copy
from hashlib import blake2b
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Chunk, Layout, Table, bulk
from foresum.scan.pieces import read_bundle
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.samples import candidates
from foresum.synopses.samples.calls import BundleFindings, Reading
from foresum.synopses.samples.draw import Sieve, refine
from foresum.synopses.samples.packfile import UNDIVIDED_BYTES
from foresum.synopses.samples.summary import fields_of, summarise_bundle
from foresum.tables.stores import s3

SMALL_BYTES, LEAST_SMALL = UNDIVIDED_BYTES, 64
"""A chunk is bundled if it is no larger, and its table has so many such."""
MOST_CHUNKS, MOST_BYTES, MOST_CELLS = 256, 12 << 20, 4_000_000
"""In a bundle."""
OPENING_BYTES = 400_000
"""Each chunk of a bundle takes about as long to open as this many bytes do to read."""


class Bundler:
    def __init__(self, table: Table) -> None:
        cells = table.summaries["rows"].to_numpy() * len(table.layout.columns)
        is_small = (table.sizes <= SMALL_BYTES) & (cells > 0) & (cells <= MOST_CELLS / 4)
        if any(s3.is_url(chunk.path) for chunk in table.chunks[:1]):  # a bundle has no `Witness`
            is_small &= table.summaries["blocks"].to_numpy() == 1
        is_small &= is_small.sum() >= LEAST_SMALL
        shares = np.maximum(table.sizes / MOST_BYTES, cells / MOST_CELLS).clip(1 / MOST_CHUNKS)
        self._shares = dict(
            zip(table.ids[is_small].tolist(), shares[is_small].tolist(), strict=True)
        )
        """Of a full bundle, by small chunk."""

    def __bool__(self) -> bool:
        return bool(self._shares)

    def __contains__(self, chunk: Chunk) -> bool:
        return chunk.id in self._shares

    def with_runs(self, table: Table, most_rows: int) -> "Bundler":
        """Gives one that also cuts larger chunks into runs, of up to so many rows."""
        other, shares = copy(self), table.summaries["rows"].to_numpy() / most_rows
        fits = (shares > 0) & (shares <= 1 / 4)
        own = zip(table.ids[fits].tolist(), shares[fits].clip(1 / 32).tolist(), strict=True)
        other._shares = dict(own) | self._shares
        return other

    def bulk(self, chunk: Chunk) -> int:
        """What reading it is taken to cost, in bytes."""
        return chunk.size + OPENING_BYTES if chunk.id in self._shares else bulk(chunk)

    def cut(
        self, chunks: list[Chunk], workers: int, kind: Callable[[Chunk], Hashable]
    ) -> list[list[Chunk]]:
        """Bundles of the small ones, each of one `kind`. They are enough for all the workers."""
        alike = defaultdict(list)
        for chunk in sorted(chunks, key=lambda chunk: chunk.id):
            if chunk.id in self._shares:
                alike[kind(chunk)].append(chunk)
        total = sum(self._shares[chunk.id] for some in alike.values() for chunk in some)
        most, bundles = min(1.0, max(total / (2 * workers), 1 / 8)), list[list[Chunk]]()
        for some in alike.values():
            room = 0.0
            for chunk in some:
                if (room := room - self._shares[chunk.id]) < 0:
                    room = most - self._shares[chunk.id]
                    bundles.append([])
                bundles[-1].append(chunk)
        return bundles


def name_of(chunks: Sequence[Chunk]) -> str:
    """For the files in which a bundle's rows are staged."""
    return blake2b(ChunkSet(c.id for c in chunks).serialize(), digest_size=12).hexdigest()


def read(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunks: list[Chunk],
    reading: Reading,
    kept_at: Path,
) -> tuple[BundleFindings, dict[str, kinds.Layers]]:
    """As `reading.read_chunk`."""
    fields = fields_of(engine, layout) if reading.summarise else {}
    columns = kinds.columns_of(layout, reading.views.values())
    columns |= {column.name for column in layout.columns if reading.summarise}
    bundle = read_bundle(engine, source, layout, chunks, columns, fields)
    derived, has_candidates = kinds.of_bundle(engine, source, layout, bundle, reading.views), False
    if reading.guess:
        with closing(candidates.Writer(kept_at, sum(chunk.size for chunk in chunks))) as writer:
            Sieve(layout, chunks[0], reading.guess, writer.add).add(bundle)
            has_candidates = writer.finish()
    counts = {
        name: np.transpose([bundle.count_by_chunk(rows["_chunk"]) for rows in layers]).tolist()
        for name, layers in derived.items()
    }
    summaries = summarise_bundle(layout, bundle, fields) if reading.summarise else None
    return BundleFindings(summaries, counts, has_candidates), derived


def draw(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunks: list[Chunk],
    recipe: Recipe,
    kept_at: dict[Path, ChunkSet],
) -> pa.Table:
    """As `reading.draw_chunk`. Each path has candidates that cover the recipe, for those chunks."""
    parts = []
    for path, ids in kept_at.items():
        with suppress(OSError, pa.ArrowInvalid):
            rows = pa.concat_tables(candidates.read(path))
            parts.append(rows.filter(pc.is_in(rows["_chunk"], pa.array(ids, pa.uint32()))))
            chunks = [chunk for chunk in chunks if chunk.id not in ids]
    if chunks:
        sieve = Sieve(layout, chunks[0], recipe, parts.append)
        sieve.add(read_bundle(engine, source, layout, chunks, sieve.columns))
    return refine(pa.concat_tables(parts), recipe)
