"""Chunks as a relation that a query can read, with proof that they are the pinned files.

Each file is checked before the query and again after it, so a result that leaves the `with` block
came from exactly the bytes that the table lists. If the query fails, the files are read again
without it: one that fails alone is at fault, and otherwise the query is.
"""

import os
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from itertools import pairwise
from pathlib import Path

import duckdb

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError, Unavailable
from foresum.model.rows import Rows
from foresum.model.table import Chunk, Layout
from foresum.tables import parquet, s3, storage
from foresum.tables.parquet import Wanted
from foresum.tables.relation import ROW_NUMBER, Part, hides, relation

ChooseBlocks = Callable[[Chunk, int], Sequence[int]]
"""Given a chunk and its number of blocks, the blocks to read."""
NEVER_THE_FILE = (duckdb.InterruptException, duckdb.ParserException, duckdb.OutOfMemoryException)


class ChunkSource:
    """Safe to share between threads."""

    def __init__(self, folder: Path) -> None:
        self._folder = str(folder.absolute())
        """Where this worker's own chunks lie."""

    @contextmanager
    def open(
        self,
        engine: Engine,
        layout: Layout,
        chunks: Sequence[Chunk],
        columns: Sequence[str],
        blocks: ChooseBlocks | None = None,
    ) -> Iterator[Rows]:
        """The chunks' `columns` and `_chunk`; with `blocks`, just those and `_block` too.

        Raises `ChunkError`, on entry or on exit, if a file is missing, corrupt or rewritten, and
        `Unavailable` if its storage cannot be reached now.
        """
        stored = {n: _stored(layout, n, columns) for n in {chunk.shape for chunk in chunks}}
        parts: list[Part] = []
        stamps: list[tuple[Part, int]] = []
        with ExitStack() as downloads:
            for chunk in chunks:
                choose = blocks and cache(partial(blocks, chunk))
                is_divisible = choose is not None and _has_row_groups(layout, chunk)
                if choose and not is_divisible and not len(choose(1)):
                    continue
                wanted = None
                if layout.format == "parquet":
                    wanted = Wanted(stored[chunk.shape], choose if is_divisible else None)
                with storage.blame(chunk.path, chunk.id):
                    path = self._reach(chunk, wanted, downloads, stamps)
                    chosen = _blocks(path, choose, is_divisible) if choose else None
                if chosen != {}:
                    parts.append(Part(chunk, path, chosen))
            engine.allow(part.path for part in parts)
            try:
                yield Rows(relation(layout, parts, columns), {})
            except QueryError as error:
                if storage.is_passing(error.__cause__):
                    raise Unavailable(str(error)) from error
                _recheck(stamps)
                if not isinstance(error.__cause__, NEVER_THE_FILE):
                    _find_unreadable(engine, layout, parts, columns)
                raise
            _recheck(stamps)

    @contextmanager
    def local(self, layout: Layout, chunk: Chunk, columns: Collection[str]) -> Iterator[str]:
        """A path at which to read these columns of a Parquet chunk. It raises as `open` does."""
        wanted, stamps = Wanted(_stored(layout, chunk.shape, columns)), list[tuple[Part, int]]()
        with ExitStack() as downloads:
            with storage.blame(chunk.path, chunk.id):
                path = self._reach(chunk, wanted, downloads, stamps)
            yield path
            _recheck(stamps)

    def _reach(
        self,
        chunk: Chunk,
        wanted: Wanted | None,
        downloads: ExitStack,
        stamps: list[tuple[Part, int]],
    ) -> str:
        if s3.is_url(chunk.path):
            return downloads.enter_context(storage.fetch(chunk, wanted))
        path = os.path.join(self._folder, chunk.path)  # noqa: PTH118
        stamps.append((Part(chunk, path), storage.check(path, chunk, wanted)))
        return path

    def stored_bytes(self, layout: Layout, chunk: Chunk, columns: Collection[str]) -> int:
        """About how many bytes a scan of these columns reads."""
        return int(chunk.size * layout.share(columns))


def _stored(layout: Layout, shape: int, columns: Collection[str]) -> list[int]:
    """Where files of this shape keep the columns."""
    wanted = {name.lower() for name in columns}
    return [i for i, c in enumerate(layout.shapes[shape].columns) if c.name.lower() in wanted]


def _has_row_groups(layout: Layout, chunk: Chunk) -> bool:
    return layout.format == "parquet" and not hides(layout.shapes[chunk.shape].columns, ROW_NUMBER)


def _blocks(
    path: str, choose: Callable[[int], Sequence[int]], is_divisible: bool
) -> dict[int, range | None]:
    starts = parquet.row_starts(Path(path)) if is_divisible else []
    groups: list[range | None] = [range(*ends) for ends in pairwise(starts)] or [None]
    return {int(number): groups[number] for number in sorted(choose(len(groups)))}


def _recheck(stamps: list[tuple[Part, int]]) -> None:
    for part, stamp in stamps:
        with storage.blame(part.chunk.path, part.chunk.id):
            if os.stat(part.path).st_ctime_ns != stamp:  # noqa: PTH116
                raise ValueError("it changed while it was being read")


def _find_unreadable(
    engine: Engine, layout: Layout, parts: list[Part], columns: Sequence[str]
) -> None:
    everything = ", ".join(["_chunk", *map(quote, columns)])
    for part in parts:
        try:
            engine.query(f"SELECT max(hash({everything})) FROM {relation(layout, [part], columns)}")
        except QueryError as error:
            if isinstance(error.__cause__, NEVER_THE_FILE):
                raise
            raise storage.failure(part.chunk.path, part.chunk.id, error) from error
