"""Python values between a node and its executor, one datagram each.

A value is pickled, but for its Arrow tables and memoryviews, which follow the pickle as they are.
A small message is the datagram itself. A large one is written once to a file in memory, whose
descriptor the datagram carries, and the receiver's tables are views of that file. So no send waits
for its reader, which may be paused, and a sender that is killed leaves no half message.
"""

import io
import os
import pickle
import socket
import struct
from collections.abc import Callable, Container, Iterator, Mapping
from typing import Any

import pyarrow as pa

from foresum.executors.shared import (
    Shared,
    lenders,
    memory_file,
    most_open_files,
    write_to,
    writer_to,
)

INLINE_BYTES = 96 << 10
ALIGNMENT = 64
MOST_FILES = 250
"""About what one datagram can carry. Further `Shared` data is copied."""
IN_A_FILE = b"."
FOOTER = struct.Struct("<Q")
"""Where the list of a message's parts begins."""


def channel() -> tuple[socket.socket, socket.socket]:
    ends = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    for end in ends:
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            end.setsockopt(socket.SOL_SOCKET, option, 2 * INLINE_BYTES)
    return ends


class Message(pickle.Pickler):
    """Some values, which are pickled as they are added. Bulk data is not copied until `send`."""

    def __init__(self) -> None:
        self._pickle = io.BytesIO()
        super().__init__(self._pickle, pickle.HIGHEST_PROTOCOL)
        self._bulk: list[pa.Table | memoryview] = []
        self._shared: list[Shared] = []
        self._known: Container[int] = ()
        self.size = 0
        """About how many bytes it will be."""

    def add(self, value: object, known: Container[int] = ()) -> None:
        """`known` has the `id` of each object that the receiver remembers under that number."""
        self._known, before = known, self._pickle.tell()
        self.dump(value)
        self.size += self._pickle.tell() - before

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._known:
            return _known, (id(value),)
        if id(value) in lenders:
            return getattr, (lenders[id(value)], "table")
        if isinstance(value, Shared):
            if not value.file or len(self._shared) >= min(MOST_FILES, most_open_files() // 4):
                return Shared.of, (value.data,)
            self._shared.append(value)
            return _shared, (len(self._shared) - 1,)
        if not isinstance(value, pa.Table | memoryview):
            return NotImplemented
        self._bulk.append(value)
        self.size += value.nbytes
        return _table if isinstance(value, pa.Table) else _bytes, (len(self._bulk) - 1,)

    def send(self, end: socket.socket) -> None:
        files = [shared.file.fileno() for shared in self._shared if shared.file]
        if self.size <= INLINE_BYTES:
            self._write(sink := pa.BufferOutputStream())
            if sink.tell() <= INLINE_BYTES:
                socket.send_fds(end, [sink.getvalue()], files)
                return
        with memory_file() as file:
            with writer_to(file) as sink:
                self._write(sink)
            socket.send_fds(end, [IN_A_FILE], [*files, file.fileno()])

    def _write(self, sink: pa.NativeFile) -> None:
        spans = []
        for part in [*self._bulk, self._pickle.getbuffer()]:
            sink.write(bytes(-sink.tell() % ALIGNMENT))
            start = sink.tell()
            write_to(sink, part)
            spans.append((start, sink.tell() - start))
        sink.write(pickle.dumps(spans) + FOOTER.pack(sink.tell()))


class _Values(pickle.Unpickler):
    def __init__(self, pickled: pa.Buffer, sources: Mapping[str, Callable[[int], object]]) -> None:
        super().__init__(io.BytesIO(pickled))
        self._pickled, self._sources = pickled, sources

    def find_class(self, module: str, name: str, /) -> Any:
        return self._sources[name] if module == __name__ else super().find_class(module, name)


class Received(_Values):
    """The next message. Each `load` gives one of its values."""

    def __init__(self, end: socket.socket, known: Mapping[int, object] = {}) -> None:
        datagram, numbers, flags, _ = socket.recv_fds(end, INLINE_BYTES, MOST_FILES + 1)
        files = [Shared(os.fdopen(number, "rb", buffering=0)) for number in numbers]
        if flags & socket.MSG_CTRUNC:
            raise OSError("this process has too many open files")
        if datagram == IN_A_FILE:
            data = files[-1].buffer
        else:
            data = pa.allocate_buffer(len(datagram))  # which is aligned, as Arrow's readers expect
            memoryview(data).cast("B")[:] = datagram
        view = memoryview(data).cast("B")
        spans = pickle.loads(view[FOOTER.unpack(view[-FOOTER.size :])[0] :])
        *bulk, pickled = (data.slice(*span) for span in spans)
        sources: dict[str, Callable[[int], object]] = {
            "_known": known.__getitem__,
            "_shared": files.__getitem__,
            "_table": lambda place: pa.ipc.open_stream(bulk[place]).read_all(),
            "_bytes": lambda place: memoryview(bulk[place]).cast("B"),
        }
        super().__init__(pickled, sources)

    def repeated(self) -> Iterator[Any]:
        """Its second value, which must be the next, and then any number of fresh copies of it."""
        yield self.load()
        while True:
            (again := _Values(self._pickled, self._sources)).load()
            yield again.load()


def _known(key: int) -> None:
    """This and the next three only give a pickle names, which `Received` resolves."""


def _shared(place: int) -> None: ...


def _table(place: int) -> None: ...


def _bytes(place: int) -> None: ...
