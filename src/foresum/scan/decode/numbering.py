"""Numbers for distinct values, from 1 on, in the order in which they are met."""

from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.native import Bytes, Codes, Int64s, address_of
from foresum.scan.decode import hashing
from foresum.scan.decode.vector import Unsupported

FEWEST_KEYS = 512
MOST_TEXT_BYTES = 2**28


def grown(array: npt.NDArray[Any], length: int, fill: int = 0) -> npt.NDArray[Any]:
    """The array, or a copy with twice the room if it is shorter than `length`."""
    if length <= len(array):
        return array
    larger = np.zeros((max(length, 2 * len(array)), *array.shape[1:]), array.dtype)
    larger[: len(array)] = array
    if fill:
        larger[len(array) :] = fill
    return larger


class _Table:
    def __init__(self) -> None:
        self._count = np.ones(1, np.int64)
        self._keys: Int64s = np.zeros(FEWEST_KEYS, np.int64)
        self._make_slots()

    def __len__(self) -> int:
        """The numbers in use, with 0."""
        return int(self._count[0])

    def _make_slots(self) -> None:
        """A collision costs more than a sparse table does, until that is too large for a cache."""
        self._slots: Codes = np.zeros(
            len(self._keys) * (8 if len(self._keys) <= 2**14 else 2), np.uint32
        )
        self._shift = 65 - len(self._slots).bit_length()

    def _grow(self) -> None:
        self._keys = grown(self._keys, (4 if len(self) < 2**20 else 2) * len(self._keys))
        self._make_slots()
        hashing.place_all(self._keys[: len(self)], self._slots, self._shift)


class Numbering(_Table):
    """Of integers."""

    @property
    def values(self) -> Int64s:
        """By number."""
        return self._keys[: len(self)]

    def number(self, items: Int64s) -> Codes:
        out, done = np.empty(len(items), np.uint32), 0
        while True:
            table = self._slots, self._shift, self._keys, self._count
            done = hashing.number_integers(items, done, out, *table)
            if done == len(items):
                return out
            self._grow()

    def lend(self, room: int) -> tuple[int, ...]:
        """Makes room for so many more values, for a loop that calls `number_integers` itself.

        Gives that function's last four arguments, with an address and a length for each table.
        """
        while len(self) + room > len(self._keys):
            self._grow()
        slots, keys, count = address_of(self._slots), *map(address_of, (self._keys, self._count))
        return slots, len(self._slots), self._shift, keys, len(self._keys), count


class Texts(_Table):
    """Of strings. Number 0 is the null one."""

    def __init__(self, most_new: int = 2**31) -> None:
        """A call that brings more than `most_new` is `Unsupported`."""
        super().__init__()
        self.most_new = most_new
        self._heap: Bytes = np.zeros(0, np.uint8)
        self._offsets: Int64s = np.zeros(len(self._keys) + 1, np.int64)
        self._checked = 1

    @property
    def size(self) -> int:
        """The bytes of its strings."""
        return int(self._offsets[len(self)])

    def number(self, data: Bytes, starts: Int64s, ends: Int64s) -> Int64s:
        """A 0, and then the number of each of these spans of bytes. Eight must follow the last."""
        if self.size + len(data) > MOST_TEXT_BYTES:
            raise Unsupported("too much text")
        self._heap = grown(self._heap, self.size + len(data))
        out, done = np.zeros(len(starts) + 1, np.int64), 0
        most = len(self) + self.most_new
        while done < len(starts) and len(self) < most:
            if len(self) == len(self._keys):
                self._grow()
                self._offsets = grown(self._offsets, len(self._keys) + 1)
            table = self._slots, self._shift, self._keys[:most], self._count
            store = self._heap, self._offsets
            done = hashing.number_texts(data, starts, ends, done, out[1:], *table, *store)
        if self._checked < len(self):
            self._check()
        if done < len(starts):
            raise Unsupported("texts that hardly repeat")
        return out

    def array(self) -> pa.Array:
        """All of them by number, with an empty one for 0. It is a view, so copy what is kept."""
        buffers = [None, pa.py_buffer(self._offsets), pa.py_buffer(self._heap)]
        return pa.Array.from_buffers(pa.large_string(), len(self), buffers)

    def _check(self) -> None:
        try:
            self.array()[self._checked :].validate(full=True)
        except pa.ArrowInvalid as error:
            raise Unsupported("text that is not UTF-8") from error
        self._checked = len(self)

    @property
    def is_spoilt(self) -> bool:
        """Whether it has taken text that is not UTF-8, and so refuses all."""
        return self._checked < len(self)
