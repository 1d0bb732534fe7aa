"""Numbers from 1 on for the keys of one shard, which are the same in all its segments.

The first segment's codes serve as they are. So a shard with one segment needs no hash table, and a
distinct count of it reads no dictionary.
"""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.native import Codes, Flags, Int64s, compiled
from foresum.scan.decode import Texts, from_arrow
from foresum.scan.decode.arrow import values_to_arrow
from foresum.synopses.shards.segments import dictionaries
from foresum.synopses.shards.segments.file import Segment, Stored

MOST_FOUND = 256


class Keys:
    def __init__(self) -> None:
        self._texts, self._integers, self._count = Texts(), _Integers(), 0
        self.heavy: dict[int, int | str] = {}
        """These are the heavy keys, by number."""
        self.only: Segment | None = None
        """This segment's codes are the numbers, until another is numbered."""
        self._entries: Any = None
        self._found: dict[str, int] = {}

    def __len__(self) -> int:
        return max(self._count, len(self._texts), len(self._integers))

    @property
    def size(self) -> int:
        """It takes about so many bytes."""
        hashed = 24 * (len(self._integers) + 2 * len(self._texts)) + 2 * self._texts.size
        return hashed + (0 if self._entries is None else int(self._entries.nbytes))

    def number(self, segment: Segment) -> Codes | None:
        """Gives the number of each code of a segment, or None if it is the first."""
        stored, footer = _key_of(segment), segment.footer
        self._found.clear()
        if not self._count:
            self.only, self._count, self.heavy = segment, stored.codes + 1, dict(footer.heavy)
            return None
        if self.only:
            self._add(self._only_entries())
            self.only = self._entries = None
        numbers = self._add(dictionaries.read(segment, stored).entries)
        self.heavy |= zip(numbers[list(footer.heavy)].tolist(), footer.heavy.values(), strict=True)
        return numbers

    def find(self, text: str) -> int:
        """Gives the number of a key that is a text, or -1."""
        if not 0 < len(self._found) < MOST_FOUND + len(self.heavy):
            self._found = {str(key): number for number, key in self.heavy.items()}
        if text not in self._found:
            texts = self._only_entries() if self.only else self._texts.array()[1:]
            self._found[text] = pc.index(texts, text).as_py() + 1 or -1
        return self._found[text]

    def array(self, numbers: Int64s, is_null: Flags | None, kind: pa.DataType) -> pa.Array:
        if kind != pa.string():
            values = self._only_entries() if self.only else self._integers.values
            return values_to_arrow(values.take(numbers), is_null, kind, self._texts)
        if self.only:
            return self._only_entries().take(pa.array(numbers - 1, mask=is_null)).cast(kind)
        return values_to_arrow(numbers, is_null, kind, self._texts)

    def unpaid_bytes(self, count: int) -> int:
        """Gives what `array` reads for so many keys, which the loop has not charged for."""
        if self.only is None:
            return 0
        stored = _key_of(self.only)
        return stored.dictionary.size * min(count, stored.codes) // max(stored.codes, 1)

    def _only_entries(self) -> Any:
        assert self.only
        if self._entries is None:
            self._entries = dictionaries.read(self.only, _key_of(self.only)).entries
        return self._entries

    def _add(self, entries: Any) -> Codes:
        if isinstance(entries, np.ndarray):
            return self._integers.number(entries)
        return from_arrow(entries, self._texts).values.astype(np.uint32)


def _key_of(segment: Segment) -> Stored:
    return segment.footer.columns[segment.footer.key or ""]


class _Integers:
    """Dictionaries are sorted, so a merge numbers them, in half of a hash table's time."""

    def __init__(self) -> None:
        self.values = np.zeros(1, np.int64)
        self._rising, self._numbers = np.zeros(0, np.int64), np.zeros(0, np.uint32)

    def __len__(self) -> int:
        return len(self.values)

    def number(self, entries: Int64s) -> Codes:
        """The first entry stands for null, and the others rise."""
        room, found = len(self._rising) + len(entries), np.zeros(len(entries), np.uint32)
        rising, numbers = np.empty(room, np.int64), np.empty(room, np.uint32)
        count = _merge(self._rising, self._numbers, entries[1:], found[1:], rising, numbers)
        self._rising, self._numbers = rising[:count].copy(), numbers[:count].copy()
        self.values = np.append(self.values, entries.compress(found >= len(self.values)))
        return found


@compiled
def _merge(
    old: Int64s, known: Codes, new: Int64s, found: Codes, out: Int64s, numbers: Codes
) -> int:
    i = j = count = np.uint64(0)
    fresh = np.uint32(len(old) + 1)
    while np.int64(i) < len(old) and np.int64(j) < len(new):
        is_old, is_new = old[i] <= new[j], new[j] <= old[i]
        number = fresh ^ (fresh ^ known[i]) * is_old
        out[count], numbers[count], found[j] = min(old[i], new[j]), number, number
        fresh, count = np.uint32(fresh + (not is_old)), count + np.uint64(1)
        i, j = i + np.uint64(is_old), j + np.uint64(is_new)
    done = np.int64(count)
    for at in range(np.int64(i), len(old)):
        out[done], numbers[done], done = old[at], known[at], done + 1
    for at in range(np.int64(j), len(new)):
        out[done], numbers[done], found[at], done = new[at], done + 1, done + 1, done + 1
    return int(done)
