"""What a build does with a chunk: one reading for all its synopses, and later a draw."""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Chunk, Layout
from foresum.scan.pieces import Reader, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.samples import candidates
from foresum.synopses.samples.calls import BundleFindings, Findings, Reading
from foresum.synopses.samples.draw import Sieve, draw, refine
from foresum.synopses.samples.summary import Summary, fields_of
from foresum.synopses.witness import Witness, claims_of

DRAWN = ""


def read_chunk(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    reading: Reading,
    kept_at: Path,
    ahead: Sequence[Chunk] = (),
) -> tuple[Findings, dict[str, kinds.Layers]]:
    """With the rows of its views. Its candidates are `kept_at` that path."""
    fields = fields_of(engine, layout) if reading.summarise else {}
    writer = summary = views = witness = None

    claims = cache(lambda: claims_of(source, layout, chunk))

    def begin() -> list[Reader]:
        nonlocal writer, summary, views, witness
        views = kinds.Views(engine, source, layout, chunk, reading.views)
        readers: list[Reader] = [views]
        if reading.summarise:
            summary, witness = Summary(layout, fields), Witness(claims())
            readers += [summary, witness]
        if reading.guess:
            drafts.close()
            writer = candidates.Writer(kept_at, chunk.size)
            drafts.callback(writer.close)
            readers.append(Sieve(layout, chunk, reading.guess, writer.add))
        return readers

    with source.reading([chunk], ahead) as source, ExitStack() as drafts:
        read_pieces(engine, source, layout, chunk, begin, fields)
        assert views
        derived = views.finish()
        counts = {name: list(map(len, layers)) for name, layers in derived.items()}
        has_candidates = writer is not None and writer.finish()
    found = summary.finish(chunk, witness.has_disproved) if summary and witness else None
    return Findings(found, counts, has_candidates), derived


def stored_bytes(source: ChunkSource, layout: Layout, chunk: Chunk, reading: Reading) -> int:
    """About how many bytes of its file `read_chunk` reads."""
    if reading.summarise:
        return chunk.size
    return source.stored_bytes(layout, chunk, kinds.columns_of(layout, reading.views.values()))


def draw_chunk(
    engine: Engine,
    source: ChunkSource,
    layout: Layout,
    chunk: Chunk,
    recipe: Recipe,
    kept_at: Path | None,
) -> pa.Table:
    """From the file, unless candidates that cover the recipe are `kept_at` a path."""
    if kept_at:
        with suppress(OSError, pa.ArrowInvalid):
            return pa.concat_tables(refine(t, recipe) for t in candidates.read(kept_at))
    return draw(engine, source, layout, chunk, recipe)


class Kept:
    """Which chunks have candidates here, what those are good for, and what lies in bundles."""

    def __init__(self) -> None:
        self._candidates: dict[int, _Candidates] = {}
        self.bundles: dict[str, dict[int, str]] = defaultdict(dict)
        """By view, or `DRAWN`: the bundle in which each chunk's rows were last staged, if any."""

    def note(self, chunk: Chunk, reading: Reading, found: Findings) -> None:
        if reading.guess and found.has_candidates:
            self._candidates[chunk.id] = _Candidates(chunk.id, reading.guess, found.summary)

    def note_bundle(
        self, name: str, chunks: list[Chunk], reading: Reading, found: BundleFindings
    ) -> None:
        ids = [chunk.id for chunk in chunks]
        for view in found.counts:
            self.bundles[view] |= dict.fromkeys(ids, name)
        if reading.guess and found.has_candidates:
            self._candidates |= dict.fromkeys(
                ids, _Candidates(name, reading.guess, found.summaries)
            )

    def covers(self, layout: Layout, chunk: Chunk, recipe: Recipe) -> bool:
        return chunk.id in self.covering(layout, [chunk], recipe)

    def covering(
        self, layout: Layout, chunks: list[Chunk], recipe: Recipe
    ) -> dict[int | str, ChunkSet]:
        """By chunk or bundle, those of the chunks that its candidates will do for."""
        files = defaultdict[_Candidates, list[int]](list)
        for chunk in chunks:
            if kept := self._candidates.get(chunk.id):
                files[kept].append(chunk.id)
        return {
            kept.file: ChunkSet(ids)
            for kept, ids in files.items()
            if candidates.covers(kept.guess, recipe, layout, kept.summaries)
        }


@dataclass(frozen=True, eq=False)
class _Candidates:
    file: int | str
    guess: Recipe
    summaries: pa.Table
