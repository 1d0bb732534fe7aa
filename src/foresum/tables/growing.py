"""Reads a text file that a program appends to, such as today's log, as it was at one size.

DuckDB reads a file to its end, so it is given a copy of the file's start. Only a hash of every byte
proves that copy to be the chunk. So a file that has been seen to grow has such a fingerprint from
then on, however large it is: see `storage.GROWN`.
"""

import codecs
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from foresum.model.table import Chunk, Layout
from foresum.tables import storage
from foresum.tables.records import open_bytes

ACTIVE_SECONDS = 3600.0
"""A file that has grown so lately may do so again while it is read."""
PIECE_BYTES = 2**20
WIDE_LINE_ENDS = {codecs.BOM_UTF16_LE: b"\n\0", codecs.BOM_UTF16_BE: b"\0\n"}
"""By the mark that a file begins with."""


def is_plain(layout: Layout, chunk: Chunk) -> bool:
    return layout.format != "parquet" and layout.shapes[chunk.shape].dialect.compression == "none"


def may_outgrow(chunk: Chunk, path: str) -> bool:
    """Whether a local chunk is to be looked for at the start of its file."""
    status, has_grown = Path(path).stat(), chunk.fingerprint.endswith(storage.GROWN)
    if status.st_size > chunk.size:
        return has_grown or storage.is_conclusive(chunk.path, chunk.size)
    return has_grown and time.time() - status.st_ctime < ACTIVE_SECONDS


def is_appended(path: Path, size: int, fingerprint: str) -> bool:
    """Whether lines have been added to the file of that size, as far as its fingerprint tells."""
    is_longer = path.stat().st_size > size
    return is_longer and lines_end(path, size) == size and storage.matches(path, fingerprint, size)


def lines_end(path: Path, size: int) -> int:
    """Where the last whole line in so many bytes ends. 0 if that is far back."""
    with path.open("rb", buffering=0) as file:
        start, end = max(size - PIECE_BYTES, 0), WIDE_LINE_ENDS.get(file.read(2), b"\n")
        tail = os.pread(file.fileno(), size - start, start)
    last = tail.rfind(end)
    while last >= 0 and (start + last) % len(end):  # the halves of two other characters
        last = tail.rfind(end, 0, last + 1)
    return start + last + len(end) if last >= 0 else 0


def require_start(path: Path, chunk: Chunk) -> None:
    """Raises unless the file is the chunk, perhaps with lines added."""
    is_cut = path.stat().st_size > chunk.size and lines_end(path, chunk.size) != chunk.size
    if is_cut or not storage.matches(path, chunk.fingerprint, chunk.size):
        raise ValueError(storage.CHANGED)


@contextmanager
def as_listed(path: Path, chunk: Chunk) -> Iterator[str]:
    """A copy that is proved to be the chunk."""
    require_start(path, chunk)
    with start_of(path, chunk.size) as copy:
        if not storage.matches(copy, chunk.fingerprint):
            raise ValueError(storage.CHANGED)
        yield str(copy)


@contextmanager
def start_of(path: Path, size: int, compression: str = "none") -> Iterator[Path]:
    with tempfile.NamedTemporaryFile(prefix="foresum-") as copy:
        with open_bytes(path, compression) as file:
            while piece := file.read(min(PIECE_BYTES, size - copy.tell())):
                copy.write(piece)
        copy.flush()
        yield Path(copy.name)
