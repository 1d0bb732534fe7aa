"""A slot for each group that a scan meets, which stays the same from batch to batch.

Each key's values are numbered, on its dictionary and not for each row. With one key that number is
the slot. With several, the numbers are packed into one integer, and those are numbered in turn. So
a slot may belong to no row.
"""

from collections.abc import Sequence

import numpy as np

from foresum.native import Codes, Int64s, compiled
from foresum.scan.decode import Numbering, Unsupported, Vector
from foresum.scan.decode.vector import take

BITS = 63
SPARE_BITS = 2
"""Given to each key if there is room, so that its numbers can grow without a repacking."""
_NEGATIVE_ZERO = np.iinfo(np.int64).min


class Groups:
    def __init__(self, keys: int) -> None:
        self._keys = [Numbering() for _ in range(keys)]
        self._dtypes = [np.dtype(np.int64)] * keys
        self._widths = [0] * keys
        self._packed = Numbering()

    def __len__(self) -> int:
        """The slots."""
        return len(self._packed if len(self._keys) != 1 else self._keys[0])

    def slots(self, keys: Sequence[Vector]) -> Codes:
        """For each row, or just one if all rows have the same."""
        tables = []
        for i, key in enumerate(keys):
            numbers = self._keys[i].number(comparable(key)[1:])
            tables.append(np.append(np.uint32(0), numbers))
            self._dtypes[i] = key.values.dtype if key.values.dtype.kind == "f" else self._dtypes[i]
        is_one = all(key.is_constant for key in keys)
        if len(keys) < 2:
            if not keys:
                return np.zeros(1, np.uint32)
            return take(tables[0], keys[0].codes[:1] if is_one else keys[0].codes)
        if any(len(n) > 1 << width for n, width in zip(self._keys, self._widths, strict=True)):
            self._widen()
        packed, shift = np.zeros(1 if is_one else len(keys[0].codes), np.int64), 0
        for key, table, width in zip(keys, tables, self._widths, strict=True):
            _pack(table.astype(np.int64) << shift, key.codes, packed)
            shift += width
        return self._packed.number(packed)

    def keys(self, slots: Codes) -> list[Vector]:
        """Those of these slots."""
        numbers = [slots] if len(self._keys) == 1 else self._unpack(self._packed.values[slots])
        return [
            Vector(codes, numbering.values.view(dtype), not codes.all())
            for codes, numbering, dtype in zip(numbers, self._keys, self._dtypes, strict=True)
        ]

    def _unpack(self, packed: Int64s) -> list[Codes]:
        shifts = np.cumsum([0, *self._widths])
        return [
            (packed >> shifts[i] & (1 << width) - 1).astype(np.uint32)
            for i, width in enumerate(self._widths)
        ]

    def _widen(self) -> None:
        needed = [len(numbering).bit_length() for numbering in self._keys]
        if sum(needed) > BITS:
            raise Unsupported("too many keys with many values")
        numbers = self._unpack(self._packed.values[1:])
        spare = min(SPARE_BITS, (BITS - sum(needed)) // len(needed))
        self._widths = [width + spare for width in needed]
        shifts = np.cumsum([0, *self._widths])
        packed = np.sum([codes.astype(np.int64) << shifts[i] for i, codes in enumerate(numbers)], 0)
        self._packed = Numbering()
        self._packed.number(packed)


def comparable(vector: Vector) -> Int64s:
    """Its values as integers that are equal just where DuckDB takes the values to be."""
    if vector.values.dtype.kind != "f":
        return vector.whole_values()
    is_nan = np.isnan(vector.values)
    bits = (np.where(is_nan, np.nan, vector.values) if is_nan.any() else vector.values).view(
        np.int64
    )
    if bits.min() == _NEGATIVE_ZERO:
        raise Unsupported("a negative zero, which equals the other but is shown with its sign")
    return bits


@compiled
def _pack(table: Int64s, codes: Codes, packed: Int64s) -> None:
    for i in range(len(packed)):
        packed[i] |= table[codes[i]]
