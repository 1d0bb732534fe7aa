"""The kinds of view. A new one is a struct in `View`, a module, and a line here."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple, Protocol

import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.synopses.excerpt import Extremes, KeySample
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Choice, Pack, View
from foresum.model.table import Chunk, Layout
from foresum.model.tuning import RollupTuning
from foresum.scan.pieces import Bundle, Piece
from foresum.scan.source import ChunkSource
from foresum.synopses.bids import Bid, Inquiry
from foresum.synopses.excerpts import choosing as excerpts
from foresum.synopses.excerpts import extremes, keys
from foresum.synopses.excerpts.layout import arrange
from foresum.synopses.excerpts.needs import Excerpt, excerpts_for
from foresum.synopses.rollups import access, building, choosing
from foresum.synopses.rollups.covers import Cover, covers_for
from foresum.synopses.rollups.merging import merge_rows
from foresum.synopses.samples.packfile import conformed, encode_pack, rows_of, write_pack

Stored = bytes | memoryview
Layers = list[pa.Table]
"""A chunk's rows of one view, by layer. Each table has `_chunk`."""


class Deriver(Protocol):
    """Derives some views of one kind from a chunk, as its pieces go by."""

    def add(self, piece: Piece) -> None: ...

    def finish(self) -> Sequence[Layers | None]:
        """For each view. None leaves the chunk out of that one."""


class Kind(NamedTuple):
    """How views of one kind are built, in a worker's executor, and then what they offer a job."""

    budget: Callable[[RollupTuning], float]
    """The most that all views of this kind may take, as a share of the table's bytes."""
    choose: Callable[[Engine, ChunkSource, Choice, float], list[Any]]
    """Within so many bytes, the most useful first. To keep a view, it gives it back unchanged."""
    columns: Callable[[Layout, Any], Iterable[str]]
    """Those of the table that a view is derived from."""
    derive: Callable[[Engine, ChunkSource, Layout, Chunk, list[Any]], Deriver]
    of_bundle: Callable[[Engine, ChunkSource, Layout, Bundle, list[Any]], Sequence[Layers | None]]
    """The same, from all of a bundle's chunks at once."""
    arrange: Callable[[Layout, Any, list[pa.Table]], tuple[dict[str, str], pa.Table]]
    """The SQL types and the rows of a pack, from derived tables or from the rows of other packs."""
    shed: Callable[[Any], Any] | None = None
    """The same view without its last layer, if it can have several."""
    answer: Callable[[Inquiry], Bid] | None = None
    """The chunks whose exact partial results it can give, and at what cost."""
    estimate: Callable[[Inquiry], list[Excerpt]] | None = None
    """The aggregates that it can estimate, and the packs to read for that."""
    cover: Callable[[Inquiry, tuple[str, ...]], list[Cover]] | None = None
    """The reads that are worth their cost to prune by, or for the totals of some expressions."""


KINDS: dict[type, Kind] = {
    Rollup: Kind(
        lambda tuning: tuning.budget,
        choosing.choose,
        building.columns_of,
        building.Roller,
        building.of_bundle,
        lambda _, rollup, parts: building.arrange(rollup, parts),
        answer=access.bid,
        cover=covers_for,
    ),
    KeySample: Kind(
        lambda tuning: tuning.key_budget,
        excerpts.key_samples,
        keys.columns_of,
        keys.KeySieve,
        keys.of_bundle,
        arrange,
        lambda sample: replace(sample, limits=sample.limits[:-1]),
        estimate=partial(excerpts_for, KeySample),
    ),
    Extremes: Kind(
        lambda tuning: tuning.extremes_budget,
        excerpts.extreme_rows,
        extremes.columns_of,
        extremes.ExtremeSieve,
        extremes.of_bundle,
        arrange,
        estimate=partial(excerpts_for, Extremes),
    ),
}


def choose(engine: Engine, source: ChunkSource, choice: Choice, number: int) -> list[View]:
    """Of the kind in that place of `KINDS`."""
    kind = list(KINDS.values())[number]
    with source.reading(choice.chunks) as source:
        return kind.choose(engine, source, choice, kind.budget(choice.tuning) * choice.size)


def columns_of(layout: Layout, views: Iterable[View]) -> set[str]:
    return {name for view in views for name in KINDS[type(view)].columns(layout, view)}


class Views:
    """A reader of one chunk's pieces, for views of any kinds."""

    def __init__(
        self,
        engine: Engine,
        source: ChunkSource,
        layout: Layout,
        chunk: Chunk,
        views: dict[str, View],
    ) -> None:
        self.columns = columns_of(layout, views.values())
        self._derivers: list[tuple[list[str], Deriver]] = []
        for view_type, kind in KINDS.items():
            if own := {name: view for name, view in views.items() if type(view) is view_type}:
                deriver = kind.derive(engine, source, layout, chunk, list(own.values()))
                self._derivers.append((list(own), deriver))

    def add(self, piece: Piece) -> None:
        for _, deriver in self._derivers:
            deriver.add(piece)

    def finish(self) -> dict[str, Layers]:
        return {
            name: layers
            for names, deriver in self._derivers
            for name, layers in zip(names, deriver.finish(), strict=True)
            if layers
        }


def of_bundle(
    engine: Engine, source: ChunkSource, layout: Layout, bundle: Bundle, views: dict[str, View]
) -> dict[str, Layers]:
    derived: dict[str, Layers | None] = {}
    for view_type, kind in KINDS.items():
        if own := {name: view for name, view in views.items() if type(view) is view_type}:
            made = kind.of_bundle(engine, source, layout, bundle, list(own.values()))
            derived.update(zip(own, made, strict=True))
    return {name: layers for name, layers in derived.items() if layers}


def pack_of(layout: Layout, view: View | None, parts: Iterable[pa.Table]) -> tuple[int, bytes]:
    """The number of rows and the bytes of a view's pack or, with no view, of a row sample's."""
    if view is None:
        rows = pa.concat_tables(parts).sort_by("_chunk")
        return len(rows), write_pack(layout, rows)
    types, rows = KINDS[type(view)].arrange(layout, view, list(parts))
    return len(rows), encode_pack(types, rows)


def merged_pack(
    engine: Engine, layout: Layout, view: View | None, order: Pack, parts: Mapping[Pack, Stored]
) -> tuple[int, bytes]:
    """As `pack_of`, from what other packs hold of the order's chunks."""
    if view is None:
        parts = {part: conformed(engine, layout, data) for part, data in parts.items()}
    rows = (
        rows_of(data, part.chunks & order.chunks, keep_dictionaries=bool(order.spans))
        for part, data in parts.items()
    )
    if order.spans:
        assert isinstance(view, Rollup)
        return pack_of(layout, view, [merge_rows(engine, view, rows, order.spans)])
    return pack_of(layout, view, rows)
