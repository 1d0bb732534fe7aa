"""Pairs of a group and a value, grouped by sorting them, where a whole row fits in 64 bits.

Each column becomes a field of a word: its distance from the least value, with one more for null.
NumPy sorts words with vector instructions, in less time than a hash table takes to look them up.
Equal rows are then neighbours. With a row's partition as the highest field, one sort both arranges
the rows and removes their repeats. Rows that do not fit are left to `cutting` and `numbering`.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.fold.compact import narrowed
from foresum.fold.cutting import Arranged, Places
from foresum.fold.numbering import Words, as_integers, changes, has_integers
from foresum.fold.sections import Section
from foresum.fold.state import are_plain

_BATCH_ROWS = 32_768


@dataclass(frozen=True)
class _Field:
    column: pa.ChunkedArray
    integers: pa.ChunkedArray
    least: int
    top: int
    """The greatest code. It is null's, if there are any."""
    shift: int

    def codes(self, part: pa.Array) -> Words:
        """Of some of its integers. Unsigned arithmetic wraps, so any range is right."""
        whole = part.fill_null(0) if part.null_count else part
        codes: Words = whole.to_numpy().astype(np.int64).view(np.uint64)
        codes -= np.uint64(self.least % 2**64)
        if part.null_count:
            codes[part.is_null().to_numpy(zero_copy_only=False)] = self.top
        return codes

    def read(self, words: Words) -> pa.Array:
        """These words' values, as the column had them."""
        values = np.empty(len(words), self.integers.type.to_pandas_dtype())
        nulls = np.empty(len(words), np.bool_) if self.integers.null_count else None
        for start in range(0, len(words), _BATCH_ROWS):
            batch = slice(start, start + _BATCH_ROWS)
            codes = words[batch] >> np.uint64(self.shift)
            codes &= np.uint64((1 << self.top.bit_length()) - 1)
            if nulls is not None:
                nulls[batch] = codes == self.top
                codes[nulls[batch]] = 0
            codes += np.uint64(self.least % 2**64)
            values[batch] = codes
        array = pa.array(values, mask=nulls)
        if pa.types.is_dictionary(self.column.type):
            dictionary = self.column.chunk(0).dictionary
            return pa.DictionaryArray.from_arrays(array, dictionary, safe=False)
        return array.cast(self.column.type)


class Sorter:
    """Some rows of a section of values, as `state.stack` gives them."""

    def __init__(self, section: Section, fields: dict[str, _Field], bits: int) -> None:
        self._section, self._fields, self._bits = section, fields, bits

    @classmethod
    def of(cls, section: Section, rows: pa.Table, room: int, count: int = 1) -> "Sorter | None":
        """None unless a row fits in a word beside its place among `count`, and all in `room`."""
        if section.values is None or not are_plain(section.keys.values()):
            return None
        keys = [name for name in section.keys if name != section.value]
        names = [*([section.weight] if section.shares else []), section.value, *keys]
        if not 0 < 8 * len(rows) <= room or set(names) != set(rows.column_names):
            return None
        fields, bits = {}, 0
        for name in names:
            if (field := _field(rows[name], bits)) is None:
                return None
            fields[name], bits = field, bits + field.top.bit_length()
        return cls(section, fields, bits) if bits + (count - 1).bit_length() <= 64 else None

    def arranged(self, places: Places, count: int) -> Arranged:
        """One row for each pair, in order of its place."""
        section, words, weights = self._section, self._sorted(places), None
        if section.shares:
            weight = self._fields[section.weight]
            firsts = np.flatnonzero(changes(words >> np.uint64(self._fields[section.value].shift)))
            weights = np.add.reduceat(weight.read(words).to_numpy(), firsts, dtype=np.int64)
            words = words[firsts]
        else:
            words = np.compress(changes(words), words)
        columns = {name: self._fields[name].read(words) for name in section.keys}
        if weights is not None:
            columns[section.weight] = narrowed(pa.chunked_array([weights]))
        starts = np.arange(count, dtype=np.uint64) << np.uint64(self._bits)
        return pa.table(columns), [*words.searchsorted(starts).tolist(), len(words)]

    def counted(self) -> pa.Table:
        """Each group's keys, and the number of its distinct values in each `n{i}`."""
        section, words = self._section, self._sorted()
        is_new = changes(words)
        shift = np.uint64(self._fields[section.value].top.bit_length())
        words >>= shift
        firsts = np.flatnonzero(changes(words))
        counts, groups = np.add.reduceat(is_new, firsts, dtype=np.int64), words[firsts] << shift
        keys = {n: self._fields[n].read(groups) for n in section.keys if n != section.value}
        return pa.table(keys | {f"n{i}": counts for i in section.aggregates})

    def _sorted(self, places: Places | None = None) -> Words:
        rows = pa.table({name: field.integers for name, field in self._fields.items()})
        words, done = np.empty(len(rows), np.uint64), 0
        for batch in rows.to_batches(_BATCH_ROWS):
            own = slice(done, done := done + len(batch))
            part = words[own]
            part[:] = 0 if places is None else places[own]
            part <<= np.uint64(self._bits)
            for field, column in zip(self._fields.values(), batch.columns, strict=True):
                codes = field.codes(column)
                codes <<= np.uint64(field.shift)
                part |= codes
        words.sort()
        return words


def _field(column: pa.ChunkedArray, shift: int) -> _Field | None:
    """Floats are left out, as their two zeros are one key."""
    kind = column.type
    is_coded = pa.types.is_dictionary(kind)
    if pa.types.is_floating(kind.value_type if is_coded else kind):
        return None
    if is_coded:
        integers = pa.chunked_array([chunk.indices for chunk in column.chunks], kind.index_type)
    elif has_integers(kind):
        integers = as_integers(column)
    else:
        return None
    least, most = (end.as_py() or 0 for end in pc.min_max(integers).values())
    return _Field(column, integers, least, most - least + (integers.null_count > 0), shift)
