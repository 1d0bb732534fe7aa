"""Numbers from 1 on for the keys of one shard, which are the same in all its segments.

The first segment's codes serve as they are. So a shard with one segment needs no hash table, and a
distinct count of it reads no dictionary.
"""

from typing import Any

import numpy as np
import pyarrow as pa

from foresum.native import Codes, Flags, Int64s
from foresum.scan.decode import Numbering, Texts, from_arrow
from foresum.scan.decode.arrow import values_to_arrow
from foresum.synopses.shards.segments import dictionaries
from foresum.synopses.shards.segments.file import Segment, Stored


class Keys:
    def __init__(self) -> None:
        self._texts, self._integers, self._count = Texts(), Numbering(), 0
        self.heavy: dict[int, int | str] = {}
        """These are the heavy keys, by number."""
        self.only: Segment | None = None
        """This segment's codes are the numbers, until another is numbered."""
        self._entries: Any = None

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
        if not self._count:
            self.only, self._count, self.heavy = segment, stored.codes + 1, dict(footer.heavy)
            return None
        if self.only:
            self._hash(self._only_entries())
            self.only = self._entries = None
        numbers = self._hash(dictionaries.read(segment, stored).entries)
        self.heavy |= zip(numbers[list(footer.heavy)].tolist(), footer.heavy.values(), strict=True)
        return numbers

    def array(self, numbers: Int64s, is_null: Flags | None, kind: pa.DataType) -> pa.Array:
        if kind != pa.string():
            values = self._only_entries() if self.only else self._integers.values
            return values_to_arrow(values.take(numbers), is_null, kind, self._texts)
        if self.only:
            return self._only_entries().take(pa.array(numbers - 1, mask=is_null)).cast(kind)
        return values_to_arrow(numbers, is_null, kind, self._texts)

    def heavy_array(self, numbers: Int64s, kind: pa.DataType) -> pa.Array:
        known = sorted(self.heavy)
        return pa.array([self.heavy[n] for n in known], kind).take(np.searchsorted(known, numbers))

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

    def _hash(self, entries: Any) -> Codes:
        if isinstance(entries, np.ndarray):
            return np.append(np.uint32(0), self._integers.number(entries[1:]))
        return from_arrow(entries, self._texts).values.astype(np.uint32)


def _key_of(segment: Segment) -> Stored:
    return segment.footer.columns[segment.footer.key or ""]
