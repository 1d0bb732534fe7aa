"""The distinct values among those that a column's chunks list.

A large table lists each value thousands of times. With this index a condition is tried once on it.
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.types import FLOATS
from foresum.sql.span import Flags
from foresum.sql.summary import Summaries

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
    flags = np.ones(len(summaries.table), np.bool_)
    for end, reaches in ("min", pc.less_equal), ("max", pc.greater_equal):
        if name := summaries.name(end, column):
            flags &= reaches(summaries.table[name], pa.scalar(value)).fill_null(True).to_numpy()
    first, name = 0, summaries.name("values", column)
    for lists in summaries.table[name].chunks if name else ():
        own, first = flags[first : first + len(lists)], first + len(lists)
        lengths = lists.value_lengths().fill_null(0).to_numpy()
        own[np.asarray(lists.is_valid())] = False
        if len(filled := np.flatnonzero(lengths)):
            hits = np.asarray(lists.flatten()) == value
            own[filled] = np.logical_or.reduceat(hits, (np.cumsum(lengths) - lengths)[filled])
    return flags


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
