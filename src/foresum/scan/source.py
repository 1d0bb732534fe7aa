"""Chunks as a relation that a query can read, with proof that they are the pinned files.

Each file's stamp and footer are checked before the query. Its stamp and all the bytes that the
query may have used are checked after it, so a result that leaves the `with` block came from exactly
the bytes that the table lists. If the query fails, the files are checked too, and are then read
again without it: one that fails alone is at fault, and otherwise the query is.
"""

import os
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from itertools import filterfalse, pairwise
from pathlib import Path
from typing import NamedTuple

import duckdb
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.errors import ChunkError, QueryError, Unavailable
from foresum.model.pieces import PiecesMissing
from foresum.model.rows import Rows
from foresum.model.table import Chunk, Layout
from foresum.pieces import LeasedPieces
from foresum.tables.lakes.deletes import positions
from foresum.tables.parquet import footers, indexes, splitting
from foresum.tables.parquet.footers import Wanted
from foresum.tables.relation import ROW_NUMBER, LocalChunk, hides, relation
from foresum.tables.stores import s3, storage, sums
from foresum.tables.stores.checking import Check
from foresum.tables.stores.downloads import GAP_BYTES, Window
from foresum.tables.stores.holding import Loan, key_of
from foresum.tables.text import copies

ChooseBlocks = Callable[[Chunk, int], Sequence[int]]
"""Given a chunk and its number of blocks, the blocks to read."""
NEVER_THE_FILE = (duckdb.InterruptException, duckdb.ParserException, duckdb.OutOfMemoryException)


class _Reached(NamedTuple):
    """A copy whose stamp and footer have been checked."""

    chunk: Chunk
    wanted: Wanted | None
    check: Check
    stamp: int | None
    """None for a temporary copy."""

    def require(self) -> None:
        """Checks all that is wanted of it."""
        with storage.blame(self.chunk.path, self.chunk.id):
            self.check.require(self.wanted)

    def verify_pages(self) -> None:
        with storage.blame(self.chunk.path, self.chunk.id):
            if self.wanted:
                self.check.verify_pages(self.wanted)


class Decoding:
    """A Parquet chunk for a decoder, which shows it the bytes that it reads."""

    def __init__(self, reached: _Reached) -> None:
        self.path, self._reached = reached.check.path, reached
        self.require, self.verify_pages = reached.require, reached.verify_pages

    def note(self, start: int, data: memoryview) -> None:
        """See `Check.note`."""
        with storage.blame(self._reached.chunk.path, self._reached.chunk.id):
            self._reached.check.note(start, data)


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
        checks_first: bool = False,
    ) -> Iterator[Rows]:
        """The chunks' `columns` and `_chunk`; with `blocks`, just those and `_block` too.

        Raises `ChunkError`, on entry or on exit, if a file is missing, corrupt or rewritten, and
        `Unavailable` if its storage cannot be reached now. A reader that stores anything before
        the exit must say that it `checks_first`.
        """
        blocks = blocks and cache(blocks)
        if blocks:
            chunks = [c for c in chunks if has_row_groups(layout, c) or len(blocks(c, 1))]
        with self._reach(layout, chunks, columns, blocks) as reached, ExitStack() as kept:
            parts: list[LocalChunk] = []
            wanted = {name.lower() for name in columns}
            types = {c.name.lower(): c.type for c in layout.columns if c.name.lower() in wanted}
            is_copied = cache(lambda n: copies.is_needed(layout.format, layout.shapes[n], types))
            for each in reached:
                chunk, path = each.chunk, each.check.path
                if checks_first:
                    each.require()
                each.verify_pages()
                with storage.blame(chunk.path, chunk.id):
                    is_divisible = blocks is not None and has_row_groups(layout, chunk)
                    chosen = _blocks(path, partial(blocks, chunk), is_divisible) if blocks else None
                    if chosen == {}:
                        continue
                    part, shape = LocalChunk(chunk, path, chosen), layout.shapes[chunk.shape]
                    if shape.has_deletes and chunk.logged:
                        part = part._replace(deleted=positions(chunk.logged.deletes, chunk))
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
            except (ChunkError, Unavailable):
                raise
            except Exception as error:
                cause = error.__cause__ if isinstance(error, QueryError) else None
                if storage.is_passing(cause):
                    raise storage.unavailable(cause, str(error)) from error
                _recheck(reached, is_whole=not isinstance(cause, duckdb.InterruptException))
                if isinstance(error, QueryError) and not isinstance(cause, NEVER_THE_FILE):
                    _find_unreadable(engine, layout, parts, columns)
                raise
            _recheck(reached, is_whole=True)

    def row_starts(self, layout: Layout, chunk: Chunk) -> list[int]:
        """For each of the chunk's blocks, how many of its rows come before it."""
        if not has_row_groups(layout, chunk):
            return [0]
        with self._reach(layout, [chunk], [], None) as reached, storage.blame(chunk.path, chunk.id):
            starts = footers.row_starts(Path(reached[0].check.path))[:-1]
            if layout.shapes[chunk.shape].has_deletes and chunk.logged:
                deleted = positions(chunk.logged.deletes, chunk)
                return [start - deleted.range_cardinality(0, start) for start in starts]
        return starts

    @contextmanager
    def local(self, layout: Layout, chunk: Chunk, columns: Collection[str]) -> Iterator[str]:
        """A path at which to read these columns of a Parquet chunk. It raises as `open` does."""
        with self._reach(layout, [chunk], columns, None) as reached:
            reached[0].verify_pages()
            try:
                yield reached[0].check.path
            finally:
                _recheck(reached, is_whole=True)

    @contextmanager
    def decoding(
        self, layout: Layout, chunk: Chunk, columns: Collection[str]
    ) -> Iterator[Decoding]:
        """As `local`, but it checks only the footer and what the reader notes, and reads neither
        twice. The reader need have pages verified only if it meets a checksum."""
        with self._reach(layout, [chunk], columns, None) as reached:
            try:
                yield Decoding(reached[0])
            except Exception:
                _recheck(reached, is_whole=False)
                raise
            _recheck(reached, is_whole=False)

    @contextmanager
    def _reach(
        self,
        layout: Layout,
        chunks: Sequence[Chunk],
        columns: Collection[str],
        blocks: ChooseBlocks | None,
    ) -> Iterator[list[_Reached]]:
        numbers = cache(partial(_stored, layout))

        def wanted(chunk: Chunk, names: Collection[str] = columns) -> Wanted | None:
            choose = partial(blocks, chunk) if blocks and has_row_groups(layout, chunk) else None
            stored = numbers(chunk.shape, frozenset(names))
            return Wanted(stored, choose) if layout.format == "parquet" else None

        def download(window: Window, chunk: Chunk) -> str:
            if (names := frozenset(columns).union(window.columns or ())) != window.columns:
                window.start(partial(wanted, names=names), layout.share(names))
                window.columns = names
            return window.path(chunk, wanted(chunk))

        reached = []
        with Window(self._remote(chunks)) as own, ExitStack() as copied:
            for chunk in chunks:
                with storage.blame(chunk.path, chunk.id):
                    stamp, is_sparse, is_object = None, False, s3.is_url(chunk.path)
                    if self._held and self.has_outlived(chunk):
                        path = str(copied.enter_context(self._held.copied(key_of(chunk))))
                    elif is_object:
                        path = download(own if blocks else self._window or own, chunk)
                        is_sparse = chunk.size > GAP_BYTES
                    else:
                        path, copy = self._copy_of(chunk)
                        stamp = storage.stamp_of(path, copy)
                        if copy is not chunk and not (sums.has_sums(chunk) or chunk.content):
                            self._check_replica(chunk)
                    if not (sums.has_sums(chunk) or is_object):  # an earlier release inspected it
                        storage.check_whole(path, chunk)
                    check = Check(path, chunk, is_sparse)
                reached.append(_Reached(chunk, wanted(chunk), check, stamp))
            yield reached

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
                is_alike = status.st_ctime_ns in copy.stamps and status.st_size == chunk.size
                if not (is_alike and storage.inode(path, status)):
                    storage.check(path, copy)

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

    def _check_replica(self, chunk: Chunk) -> None:
        """By its piece's own checksums."""
        assert self._replicas
        with suppress(PiecesMissing):
            if self._replicas.open(chunk.piece).is_sound():
                return
        raise ValueError("its replica fails its checksums")

    def stored_bytes(self, layout: Layout, chunk: Chunk, columns: Collection[str]) -> int:
        """About how many bytes a scan of these columns reads."""
        return int(chunk.size * layout.share(columns))

    def _remote(self, chunks: Sequence[Chunk]) -> list[Chunk]:
        return [chunk for chunk in chunks if s3.is_url(chunk.path) and not self.has_outlived(chunk)]


def _stored(layout: Layout, shape: int, columns: Collection[str]) -> list[int]:
    """Where files of this shape keep the columns."""
    wanted = {name.lower() for name in columns}
    return [i for i, c in enumerate(layout.shapes[shape].columns) if c.name.lower() in wanted]


def has_row_groups(layout: Layout, chunk: Chunk) -> bool:
    return layout.format == "parquet" and not hides(layout.shapes[chunk.shape].columns, ROW_NUMBER)


def _blocks(
    path: str, choose: Callable[[int], Sequence[int]], is_divisible: bool
) -> dict[int, range | None]:
    starts = footers.row_starts(Path(path)) if is_divisible else []
    groups: list[range | None] = [range(*ends) for ends in pairwise(starts)] or [None]
    return {int(number): groups[number] for number in sorted(choose(len(groups)))}


def _recheck(reached: list[_Reached], is_whole: bool) -> None:
    """After a read: the stamps, and either all that was wanted or only what was noted."""
    for chunk, wanted, check, stamp in reached:
        with storage.blame(chunk.path, chunk.id):
            if stamp is not None and os.stat(check.path).st_ctime_ns != stamp:  # noqa: PTH116
                raise ValueError("it changed while it was being read")
            check.require(wanted) if is_whole else check.settle()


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
