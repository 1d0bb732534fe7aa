"""Data that a node and its executors all read from one copy in memory.

Each takes a file descriptor in every process that has it. However much its caches keep, a process
gives them only a share of its descriptors. Past that the data is mapped, and crosses as a copy.
"""

import os
import resource
import tempfile
import weakref
from functools import cached_property
from typing import IO

import pyarrow as pa

lenders: dict[int, "Shared"] = {}
"""By the `id` of the table that each has lent."""
LARGE_BYTES = 4 << 20
SMALL_SHARE, LARGE_SHARE = 1 / 4, 3 / 8
"""Of the limit on open files. A copy of large data costs most, so some are kept for that."""
_with_files: "weakref.WeakSet[Shared]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_with_files.clear)


def most_open_files() -> int:
    soft = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return 1 << 20 if soft == resource.RLIM_INFINITY else soft


def memory_file() -> IO[bytes]:
    """It has no name, and goes with its last descriptor or mapping."""
    if hasattr(os, "memfd_create"):
        return os.fdopen(os.memfd_create("foresum"), "r+b", buffering=0)
    return tempfile.TemporaryFile(buffering=0)


def writer_to(file: IO[bytes]) -> pa.NativeFile:
    return pa.OSFile(f"/dev/fd/{file.fileno()}", "w")


def mapped(file: IO[bytes]) -> pa.Buffer:
    with pa.memory_map(f"/dev/fd/{file.fileno()}") as mapping:
        return mapping.read_buffer()


def write_to(sink: pa.NativeFile, data: pa.Table | bytes | memoryview) -> None:
    if isinstance(data, pa.Table):
        with pa.ipc.new_stream(sink, data.schema) as writer:
            writer.write_table(data)
    else:
        sink.write(data)


class Shared:
    """A table or some bytes, in a file in memory. It crosses to another process as a descriptor,
    and outlives the one that made it."""

    def __init__(self, file: IO[bytes]) -> None:
        self.file: IO[bytes] | None = file
        self.size = os.fstat(file.fileno()).st_size
        share = LARGE_SHARE if self.size >= LARGE_BYTES else SMALL_SHARE
        if len(_with_files) < share * most_open_files():
            _with_files.add(self)
        else:
            with file:
                self.file, self._mapping = None, mapped(file)

    @staticmethod
    def of(data: pa.Table | bytes | memoryview) -> "Shared":
        file = memory_file()
        with writer_to(file) as sink:
            write_to(sink, data)
        return Shared(file)

    def lend_table(self) -> pa.Table:
        """A table that crosses to other processes as this does, and keeps this for its lifetime."""
        table = pa.ipc.open_stream(self.buffer).read_all()
        lenders[id(table)] = self
        weakref.finalize(table, lenders.pop, id(table))
        return table

    @staticmethod
    def behind(table: pa.Table) -> "Shared":
        return lenders[id(table)]

    def __del__(self) -> None:
        if self.file:
            self.file.close()

    @property
    def buffer(self) -> pa.Buffer:
        return mapped(self.file) if self.file else self._mapping

    @property
    def data(self) -> memoryview:
        return memoryview(self.buffer).cast("B")

    @cached_property
    def table(self) -> pa.Table:
        return pa.ipc.open_stream(self.buffer).read_all()
