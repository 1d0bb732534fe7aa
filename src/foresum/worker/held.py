"""Runs that are too large to send to a planner, kept until reducers fetch their partitions.

A run stays in memory while there is room, and otherwise goes to a file, as one Arrow IPC stream for
each partition. None of it outlives the process, as a lost run is simply scanned again.
"""

import shutil
import tempfile
import threading
from collections.abc import Hashable
from dataclasses import dataclass
from itertools import accumulate
from mmap import ACCESS_READ, mmap
from pathlib import Path
from uuid import uuid4

import pyarrow as pa
from msgspec import Struct

from foresum import fold
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.snapshot import Run

REPLY_BYTES = 32 << 20


class FetchRuns(Struct, frozen=True):
    """A call to a peer. The reply has these partitions of each run, by id, but for runs it lacks.

    It stops once it has `REPLY_BYTES`, and the caller asks again for the rest.
    """

    ids: list[str]
    partition: int
    span: int = 1


@dataclass(frozen=True)
class _Entry:
    owner: Hashable
    size: int
    """The memory that it takes."""
    tables: list[pa.Table]
    """By partition. Empty when they are on disk."""
    offsets: list[int]
    """Where each begins in the file, and where the last ends."""


class HeldRuns:
    """Safe to use from several threads."""

    def __init__(self, folder: Path, memory: int) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        self._folder = folder
        self._room = memory
        self._entries: dict[str, _Entry] = {}
        self._lock = threading.Lock()

    def __len__(self) -> int:
        return len(self._entries)

    def put(self, owner: Hashable, partitions: list[Run]) -> str:
        name, tables = uuid4().hex, [run.state for run in partitions]
        size = sum(table.nbytes for table in tables)
        with self._lock:
            if size <= self._room:
                self._room -= size
                self._entries[name] = _Entry(owner, size, tables, [])
                return name
        self._folder.mkdir(parents=True, exist_ok=True)
        try:
            with (self._folder / name).open("wb") as file:
                sizes = [file.write(table_to_bytes(table)) for table in tables]
        except OSError:
            (self._folder / name).unlink(missing_ok=True)
            raise
        with self._lock:
            self._entries[name] = _Entry(owner, 0, [], [0, *accumulate(sizes)])
        return name

    def fetch(self, request: FetchRuns) -> dict[str, pa.Table]:
        parts, room = {}, REPLY_BYTES
        wanted = range(request.partition, request.partition + request.span)
        for name in request.ids:
            found = [self._read(name, partition) for partition in wanted if room > 0]
            if found and all(table is not None for table in found):
                parts[name] = fold.join(found)
                room -= parts[name].nbytes
        return parts

    def park(self, table: pa.Table) -> pa.Table:
        """The same rows, mapped from a file that has no name and goes when they do."""
        self._folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryFile(dir=self._folder) as file:
            with pa.ipc.new_stream(file, table.schema) as writer:
                writer.write_table(table)
            file.flush()
            return table_from_bytes(memoryview(mmap(file.fileno(), 0, access=ACCESS_READ)))

    def discard(self, owner: Hashable) -> None:
        with self._lock:
            names = [name for name, entry in self._entries.items() if entry.owner == owner]
            dropped = {name: self._entries.pop(name) for name in names}
            self._room += sum(entry.size for entry in dropped.values())
        for name, entry in dropped.items():
            if not entry.tables:
                (self._folder / name).unlink(missing_ok=True)

    def _read(self, name: str, partition: int) -> pa.Table | None:
        entry = self._entries.get(name)
        if entry is None:
            return None
        if entry.tables:
            return entry.tables[partition]
        start, end = entry.offsets[partition : partition + 2]
        try:
            with (self._folder / name).open("rb") as file:
                file.seek(start)
                data = file.read(end - start)
        except OSError:
            return None
        return table_from_bytes(data) if len(data) == end - start else None
