"""Which rows are in a slice of keys."""

import numpy as np
import pyarrow as pa

from foresum.model.shards import Sharding
from foresum.model.slices import KeySlice
from foresum.synopses.shards import dealing


def rows_in(wanted: KeySlice, rows: pa.Table) -> pa.Table:
    flags = [_are_in(wanted, keys) for keys in rows[wanted.column].chunks if len(keys)]
    return rows.filter(np.concatenate(flags)) if flags else rows


def _are_in(wanted: KeySlice, keys: pa.Array) -> dealing.Flags:
    if pa.types.is_dictionary(keys.type):
        flags = pa.array(_are_in(wanted, keys.dictionary)).take(keys.indices)
        return np.asarray(flags.fill_null(wanted.has_heavy))
    hashed, is_listed = dealing.hashes(keys), np.zeros(1 << wanted.bits, np.bool_)
    is_listed[wanted.ranges.to_array()] = True
    is_heavy = dealing.is_heavy(Sharding("", None, 0, wanted.heavy), hashed)
    is_heavy |= np.asarray(keys.is_null())
    return np.where(is_heavy, wanted.has_heavy, is_listed[hashed >> np.uint64(64 - wanted.bits)])
