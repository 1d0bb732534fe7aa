"""Chunks as a relation that a query can read, with proof that they are the pinned files.

Each file is checked before the query and again after it, so a result that leaves the `with` block
came from exactly the bytes that the table lists. If the query fails, the files are read again
without it: one that fails alone is at fault, and otherwise the query is.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from itertools import filterfalse, pairwise
from pathlib import Path

import duckdb
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.pieces import PiecesMissing
from foresum.model.rows import Rows
from foresum.model.table import Chunk, Layout
from foresum.pieces import LeasedPieces
from foresum.tables.lakes.deletes import positions
from foresum.tables.parquet import footers, indexes, splitting, sums
from foresum.tables.parquet.checksums import verify_pages
from foresum.tables.parquet.footers import Wanted
from foresum.tables.relation import ROW_NUMBER, LocalChunk, hides, relation
from foresum.tables.stores import s3, storage
from foresum.tables.stores.downloads import Window
from foresum.tables.stores.holding import Loan, key_of
from foresum.tables.text import copies

ChooseBlocks = Callable[[Chunk, int], Sequence[int]]
"""Given a chunk and its number of blocks, the blocks to read."""
NEVER_THE_FILE = (duckdb.InterruptException, duckdb.ParserException, duckdb.OutOfMemoryException)


class ChunkSource:
    """Safe to share between threads, unless it comes from `reading`."""

    def __init__(
        self,
        folder: Path,
        window: Window | None = None,
        replicas: LeasedPieces | None = None,
        held: Loan | None = None,
    ) -> None:
        self._folder = str(folder.absolute())
        """Where this worker's own chunks lie."""
        self._window, self._replicas, self._held = window, replicas, held

    def holding(self, held: Loan | None) -> "ChunkSource":
        """A source that can read those files even if they have been deleted."""
        if held is None:
            return self
        return ChunkSource(Path(self._folder), self._window, self._replicas, held)

    @contextmanager
    def reading(
        self, chunks: Sequence[Chunk], ahead: Sequence[Chunk] = ()
    ) -> Iterator["ChunkSource"]:
        """A source for reading `chunks` in any number of steps, with each byte fetched once.

        What is asked of one is fetched for them all, and for those `ahead`, which are expected in
        this process's next calls. It changes nothing for files that are on a disk.
        """
        with Window(self._remote(chunks), self._remote(ahead)) as window:
            facts = Path(self._folder), window, self._replicas, self._held
            yield self if self._window else ChunkSource(*facts)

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
        blocks = blocks and cache(blocks)
        if blocks:
            chunks = [c for c in chunks if _has_row_groups(layout, c) or len(blocks(c, 1))]
        with self._reach(layout, chunks, columns, blocks) as (paths, recheck), ExitStack() as kept:
            parts: list[LocalChunk] = []
            wanted = {name.lower() for name in columns}
            types = {c.name.lower(): c.type for c in layout.columns if c.name.lower() in wanted}
            is_copied = cache(lambda n: copies.is_needed(layout.format, layout.shapes[n], types))
            for chunk, path in zip(chunks, paths, strict=True):
                with storage.blame(chunk.path, chunk.id):
                    is_divisible = blocks is not None and _has_row_groups(layout, chunk)
                    chosen = _blocks(path, partial(blocks, chunk), is_divisible) if blocks else None
                    if chosen == {}:
                        continue
                    part, shape = LocalChunk(chunk, path, chosen), layout.shapes[chunk.shape]
                    if shape.has_deletes and chunk.logged:
                        part = part._replace(deleted=positions(chunk.logged.deletes))
                    if shape.index and shape.index.lower() in wanted:
                        _, labels = indexes.named_range(footers.read_footer(path))
                        part = part._replace(labels=labels)
                    if is_copied(chunk.shape) and layout.format == "parquet":
                        part = kept.enter_context(splitting.readable(engine, part, shape, types))
                    elif is_copied(chunk.shape):
                        copy = copies.copied(engine, Path(path), layout.format, shape, types)
                        part = LocalChunk(chunk, str(kept.enter_context(copy)), chosen, True)
                parts.append(part)
            engine.allow(part.path for part in parts)
            try:
                yield Rows(relation(layout, parts, columns), {})
            except QueryError as error:
                if storage.is_passing(error.__cause__):
                    raise storage.unavailable(error.__cause__, str(error)) from error
                recheck()
                if not isinstance(error.__cause__, NEVER_THE_FILE):
                    _find_unreadable(engine, layout, parts, columns)
                raise

    @contextmanager
    def local(
        self, layout: Layout, chunk: Chunk, columns: Collection[str], verifies: bool = True
    ) -> Iterator[str]:
        """A path at which to read these columns of a Parquet chunk. It raises as `open` does.

        A reader that sees the pages' headers need have them verified only if it meets a checksum.
        """
        with self._reach(layout, [chunk], columns, None, verifies) as (paths, _):
            yield paths[0]

    @contextmanager
    def _reach(
        self,
        layout: Layout,
        chunks: Sequence[Chunk],
        columns: Collection[str],
        blocks: ChooseBlocks | None,
        verifies: bool = True,
    ) -> Iterator[tuple[list[str], Callable[[], None]]]:
        """A checked path for each chunk, and the second check, which is also made at the end."""
        numbers = cache(partial(_stored, layout))

        def wanted(chunk: Chunk, names: Collection[str] = columns) -> Wanted | None:
            choose = partial(blocks, chunk) if blocks and _has_row_groups(layout, chunk) else None
            stored = numbers(chunk.shape, frozenset(names))
            return Wanted(stored, choose) if layout.format == "parquet" else None

        def download(window: Window, chunk: Chunk) -> str:
            if (names := frozenset(columns).union(window.columns or ())) != window.columns:
                window.start(partial(wanted, names=names), layout.share(names))
                window.columns = names
            return window.path(chunk, wanted(chunk), verifies)

        paths, stamps = [], list[tuple[LocalChunk, int]]()
        with Window(self._remote(chunks)) as own, ExitStack() as copied:
            for chunk in chunks:
                with storage.blame(chunk.path, chunk.id):
                    if self._held and self.has_outlived(chunk):
                        path = str(kept := copied.enter_context(self._held.copied(key_of(chunk))))
                        _check_held(kept, chunk, wanted(chunk) if verifies else None)
                    elif s3.is_url(chunk.path):
                        path = download(own if blocks else self._window or own, chunk)
                    else:
                        path, copy = self._copy_of(chunk)
                        if copy is not chunk:
                            self._check_replica(chunk, wanted(chunk))
                        stamp = storage.check(path, copy, wanted(chunk) if verifies else None)
                        if chunk.sums and copy is chunk and not blocks:
                            stored = numbers(chunk.shape, frozenset(columns))
                            sums.verify(path, stamp, chunk.sums, stored)
                        stamps.append((LocalChunk(chunk, path), stamp))
                paths.append(path)
            yield paths, partial(_recheck, stamps)
            _recheck(stamps)

    def has_outlived(self, chunk: Chunk) -> bool:
        """Whether it is read from what the worker holds, and not at its path."""
        held = self._held
        return held is not None and held.stands_in(chunk, self._folder)

    def require_unchanged(self, chunks: Iterable[Chunk]) -> None:
        """For an answer that does not read these local files. Raises as `open` does."""
        for chunk in filterfalse(self.has_outlived, chunks):
            with storage.blame(chunk.path, chunk.id):
                path, copy = self._copy_of(chunk)
                status = os.stat(path)  # noqa: PTH116
                if status.st_ctime_ns not in copy.stamps or status.st_size != chunk.size:
                    storage.check(path, copy, None)

    def _copy_of(self, chunk: Chunk) -> tuple[str, Chunk]:
        """Where this worker has it, and what that file must be. A replica is never rewritten."""
        own = os.path.join(self._folder, chunk.path)  # noqa: PTH118
        if self._replicas and chunk.replicas:
            with suppress(OSError):
                if os.stat(own).st_ctime_ns in chunk.stamps:  # noqa: PTH116
                    return own, chunk
            with suppress(FileNotFoundError):
                path = self._replicas.path(chunk.piece).absolute()
                return str(path), replace(chunk, stamps=(path.stat().st_ctime_ns,))
        return own, chunk

    def _check_replica(self, chunk: Chunk, wanted: Wanted | None) -> None:
        """All that may be read of it, each time, as rot changes no stamp."""
        assert self._replicas
        with suppress(PiecesMissing):
            piece = self._replicas.open(chunk.piece)
            if wanted:
                with piece.path.open("rb") as file:
                    length = int.from_bytes(os.pread(file.fileno(), 4, chunk.size - 8), "little")
                places = footers.Places(footers.read_footer(piece.path))
                footer = max(chunk.size - 8 - length, 0), chunk.size
                piece = piece.within([*places.spans(wanted, 0, chunk.size), footer])
            if piece.is_sound():
                return
        raise ValueError("its replica fails its checksums")

    def stored_bytes(self, layout: Layout, chunk: Chunk, columns: Collection[str]) -> int:
        """About how many bytes a scan of these columns reads."""
        return int(chunk.size * layout.share(columns))

    def _remote(self, chunks: Sequence[Chunk]) -> list[Chunk]:
        return [chunk for chunk in chunks if s3.is_url(chunk.path) and not self.has_outlived(chunk)]


def _check_held(kept: Path, chunk: Chunk, wanted: Wanted | None) -> None:
    """An object's copy was read under its ETag."""
    if not s3.is_url(chunk.path):
        storage.check(str(kept), replace(chunk, stamps=(kept.stat().st_ctime_ns,)), wanted)
    elif wanted:
        verify_pages(kept, wanted)


def _stored(layout: Layout, shape: int, columns: Collection[str]) -> list[int]:
    """Where files of this shape keep the columns."""
    wanted = {name.lower() for name in columns}
    return [i for i, c in enumerate(layout.shapes[shape].columns) if c.name.lower() in wanted]


def _has_row_groups(layout: Layout, chunk: Chunk) -> bool:
    return layout.format == "parquet" and not hides(layout.shapes[chunk.shape].columns, ROW_NUMBER)


def _blocks(
    path: str, choose: Callable[[int], Sequence[int]], is_divisible: bool
) -> dict[int, range | None]:
    starts = footers.row_starts(Path(path)) if is_divisible else []
    groups: list[range | None] = [range(*ends) for ends in pairwise(starts)] or [None]
    return {int(number): groups[number] for number in sorted(choose(len(groups)))}


def _recheck(stamps: list[tuple[LocalChunk, int]]) -> None:
    for part, stamp in stamps:
        with storage.blame(part.chunk.path, part.chunk.id):
            if os.stat(part.path).st_ctime_ns != stamp:  # noqa: PTH116
                raise ValueError("it changed while it was being read")


def _find_unreadable(
    engine: Engine, layout: Layout, parts: list[LocalChunk], columns: Sequence[str]
) -> None:
    everything = ", ".join(["_chunk", *map(quote, columns)])
    for part in parts:
        try:
            engine.query(f"SELECT max(hash({everything})) FROM {relation(layout, [part], columns)}")
        except QueryError as error:
            if isinstance(error.__cause__, NEVER_THE_FILE):
                raise
            raise storage.failure(part.chunk.path, part.chunk.id, error) from error
