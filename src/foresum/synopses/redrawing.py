"""Making a pack again from the files, to verify a snapshot whose samples are no longer stored.

Each chunk's rows are drawn where its file is, and are then packed in one place. A draw follows from
the recipe and the file alone, so the pack has the rows that it had, in their order.
"""

import pyarrow as pa
from msgspec import Struct

from foresum.engine import Engine
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.errors import NotFound
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Pack, Recipe, View
from foresum.model.table import Chunk, Layout
from foresum.scan.pieces import read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.rollups.merging import merge_rows
from foresum.synopses.samples.draw import between, draw
from foresum.synopses.samples.layers import rates_of

GONE = "the samples that this snapshot used are no longer stored"


class Redraw(Struct, frozen=True):
    """From a coordinator. The reply is the chunk's rows of the pack."""

    is_cancellable = True
    layout: Layout
    chunk: Chunk
    pack: Pack
    recipe: Recipe | None
    view: View | None
    """None for a row sample."""


def rows_of(engine: Engine, source: ChunkSource, call: Redraw) -> bytes:
    layout, chunk, pack = call.layout, call.chunk, call.pack
    engine.use_time_zone("UTC")
    with source.reading([chunk]) as own:
        if (view := call.view) is None:
            assert call.recipe
            drawn = draw(engine, own, layout, chunk, call.recipe)
            return bytes(table_to_bytes(between(drawn, pack.part, *rates_of(call.recipe, pack))))
        what, views = (engine, own, layout, chunk), {pack.part: view}
        (reader,) = read_pieces(*what, lambda: [kinds.Views(*what, views)])
        if not (layers := reader.finish().get(pack.part)):
            raise NotFound(f"{GONE}, and {chunk.path} does not give them again")
    return bytes(table_to_bytes(layers[0 if pack.spans else pack.layer]))


def packed(
    engine: Engine, layout: Layout, pack: Pack, view: View | None, parts: list[bytes]
) -> bytes:
    """The pack's bytes, from the `rows_of` each of its chunks that the table still had."""
    rows: list[pa.Table] = list(map(table_from_bytes, parts))
    if pack.spans:
        assert isinstance(view, Rollup)
        rows = [merge_rows(engine, view, rows, pack.spans)]
    count, data = kinds.pack_of(layout, view, rows)
    if len(parts) == len(pack.chunks) and count != pack.rows:
        raise NotFound(f"{GONE}, and its files give {count:,} rows of them for {pack.rows:,}")
    return data
