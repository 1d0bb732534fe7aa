"""Which rows are in a slice of keys."""

import numpy as np
import pyarrow as pa

from foresum.model.synopses.shards import Sharding
from foresum.model.synopses.slices import KeySlice
from foresum.synopses.shards import dealing


class Slicer:
    """Filters batches of rows. Those of one segment share a dictionary, which is hashed once."""

    def __init__(self, wanted: KeySlice) -> None:
        self._wanted, self._is_listed = wanted, np.zeros(1 << wanted.bits, np.bool_)
        self._is_listed[wanted.ranges.to_array()] = True
        self._dictionary = self._flags = pa.nulls(0)

    def __call__(self, rows: pa.RecordBatch) -> pa.RecordBatch:
        keys = rows[self._wanted.column]
        if not pa.types.is_dictionary(keys.type):
            return rows.filter(self._are_in(keys))
        if not keys.dictionary.equals(self._dictionary):
            self._dictionary, self._flags = keys.dictionary, pa.array(self._are_in(keys.dictionary))
        rows = rows.filter(self._flags.take(keys.indices).fill_null(self._wanted.has_heavy))
        place = rows.schema.get_field_index(self._wanted.column)
        used = rows[place].indices.dictionary_encode()  # DuckDB copies all of a dictionary
        kept = pa.DictionaryArray.from_arrays(used.indices, keys.dictionary.take(used.dictionary))
        return rows.set_column(place, rows.field(place), kept)

    def _are_in(self, keys: pa.Array) -> dealing.Flags:
        wanted, hashed = self._wanted, dealing.hashes(keys)
        is_heavy = dealing.is_heavy(Sharding("", None, 0, wanted.heavy), hashed)
        is_listed = self._is_listed.take((hashed >> np.uint64(64 - wanted.bits)).view(np.int64))
        return np.where(is_heavy | np.asarray(keys.is_null()), wanted.has_heavy, is_listed)


def rows_in(wanted: KeySlice, rows: pa.Table) -> pa.Table:
    return pa.Table.from_batches(map(Slicer(wanted), rows.to_batches()), rows.schema)
