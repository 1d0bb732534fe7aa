"""The distinct values among those that a column's chunks list.

A large table lists each value thousands of times. With this index a condition is tried once on it.
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.sql.types import FLOATS
from foresum.sql.pruning.span import Flags
from foresum.sql.pruning.summary import Summaries

Places = npt.NDArray[np.intp]

LEAST_CHUNKS = 512
"""A smaller table's lists are tried as they are, since each index costs a query of its own."""
SIGNED = frozenset(("TINYINT", "SMALLINT", "INTEGER", "BIGINT"))
FEW = 4
"""So many values are sought one at a time, which is quicker than by hashing."""


class ValueIndex(NamedTuple):
    stand_ins: pa.Table
    """These are summaries of made-up chunks: one for each value, and one that has only a null.
    The summaries of the chunks that list no values follow them."""
    codes: pa.Array
    distinct: pa.Array
    """These two have an integer for each item of the lists, and for each made-up value."""
    filled: Places
    starts: Places
    """These two have the chunks that list any value, and where their `codes` begin."""
    has_nulls: Flags
    unlisted: Places

    def by_chunk(self, passes: Flags) -> Flags:
        """Says whether any stand-in of each chunk passes."""
        count = len(self.distinct)
        flags: Flags = self.has_nulls & passes[count]
        if len(sought := self.distinct.filter(passes[:count])) > FEW:
            hits = [np.asarray(pc.is_in(self.codes, sought))]
        else:
            hits = [self.codes.to_numpy() == code for code in sought.to_numpy()]
        for each in hits:
            flags[self.filled] |= np.logical_or.reduceat(each, self.starts)
        flags[self.unlisted] = passes[count + 1 :]
        return flags


def may_equal(summaries: Summaries, column: str, value: int) -> Flags:
    """Says by chunk whether a row may have that value, in a column of one of the `SIGNED` types.

    Nearly every drill-down on an id names a new one, so this needs neither a query nor an index.
    """
    ids = summaries.kept(("ids", column), lambda: _ids(summaries, column))
    flags: Flags = (ids.low <= value) & (ids.high >= value)
    flags[ids.ends.searchsorted(np.flatnonzero(ids.listed == value), "right")] = True
    return flags


class _Ids(NamedTuple):
    low: npt.NDArray[np.int64]
    high: npt.NDArray[np.int64]
    """These two are by chunk. The range is empty where the chunk lists its values."""
    listed: npt.NDArray[np.signedinteger]
    ends: Places
    """These two have all the lists' items in the narrowest type, and where each list ends."""


def _ids(summaries: Summaries, column: str) -> _Ids:
    count, widest = len(summaries.table), np.iinfo(np.int64)

    def read(statistic: str, kind: pa.DataType) -> pa.ChunkedArray:
        name = summaries.name(statistic, column)
        return summaries.table[name] if name else pa.chunked_array([pa.nulls(count, kind)])

    low, high = (
        read(end, pa.int64()).cast(pa.int64()).fill_null(unknown).to_numpy()
        for end, unknown in (("min", widest.min), ("max", widest.max))
    )
    lists = read("values", pa.list_(pa.int64()))
    is_listed, listed = lists.is_valid().to_numpy(), pc.list_flatten(lists).fill_null(0).to_numpy()
    reach = min(int(listed.min(initial=0)), -1 - int(listed.max(initial=0)))
    ends = np.cumsum(pc.list_value_length(lists).fill_null(0).to_numpy(), dtype=np.intp)
    low, high = np.where(is_listed, 1, low), np.where(is_listed, 0, high)
    return _Ids(low, high, listed.astype(np.min_scalar_type(reach), copy=False), ends)


def index_of(summaries: Summaries, column: str) -> ValueIndex | None:
    """Gives None where the lists had better be tried as they are."""
    is_tried = summaries.name("values", column) and summaries.types[column] not in FLOATS
    if len(summaries.table) < LEAST_CHUNKS or not is_tried:
        return None
    return summaries.kept(("index", column), lambda: _index(summaries, column))


def _index(summaries: Summaries, column: str) -> ValueIndex | None:
    names = {s: summaries.name(s, column) for s in ("values", "nulls", "min", "max", "nan")}
    lists = summaries.table[names["values"]].combine_chunks()
    if (codes := lists.flatten()).null_count or not len(codes):
        return None
    try:
        values = distinct = codes.unique()
        if not pa.types.is_integer(codes.type):
            codes, distinct = pc.index_in(codes, values), pc.index_in(values, values)
    except pa.ArrowNotImplementedError:
        return None
    count, lengths = len(values), lists.value_lengths().fill_null(0).to_numpy()
    filled = np.flatnonzero(lengths)
    unlisted = np.flatnonzero(lists.is_null())
    rest = summaries.table.select(list(filter(None, names.values()))).take(unlisted)
    made_up = {field.name: pa.nulls(count + 1, field.type) for field in rest.schema}
    made_up[names["values"]] = pa.ListArray.from_arrays(
        np.minimum(np.arange(count + 2), count), values
    )
    made_up[names["nulls"]] = pa.array(np.arange(count + 1) // count)
    first = pa.table([made_up[name] for name in rest.column_names], schema=rest.schema)
    stand_ins, starts = pa.concat_tables([first, rest]), (np.cumsum(lengths) - lengths)[filled]
    has_nulls = summaries.may_have_nulls(column)
    return ValueIndex(stand_ins, codes, distinct, filled, starts, has_nulls, unlisted)
