"""Which columns a rollup may have, and how its packs lay them out.

A pack is a state as `fold.state` has it, for several chunks: `k0`, `k1`, ... are the keys and then
the ranged columns, and `_chunk` rises through it.
"""

import re
import zlib

import numpy as np
import pyarrow as pa

from foresum.model.codec import encode
from foresum.model.table import Column, Layout
from foresum.sql.pruning.summary import Summaries

STATE = "_state "
"""Comes before the name of a state's column, where a query reads it beside the table's own."""
SHORT = "short"
"""A state may have `short{i}`, which is `n{i}` less `_rows`, as that is zero if nothing is null."""
MOST_RANGED = 4
LEAST_COUNTER_SPAN, MOST_COUNTER_SHARE = 10_000, 0.25
"""An integer column counts up, as an epoch time does, if a chunk spans so many values, and no more
than this share of the way that both its ends move through the table."""

_EXACT = r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DECIMAL\(\d+, ?\d+\)"
_KEY = re.compile(rf"{_EXACT}|BOOLEAN|VARCHAR|DATE")
"""Equal values of these are the same value, and come back from a pack as they went in."""
_TIME = re.compile(r"TIMESTAMP(_MS| WITH TIME ZONE)?")
_NUMBER = re.compile(rf"{_EXACT}|FLOAT|DOUBLE")


def demand_key(table: str, layout: Layout) -> str:
    """Jobs tell what to roll up only while their table has the same columns."""
    return f"{table.lower()}/{zlib.crc32(encode(layout.columns)):08x}"


def can_be_key(column: Column) -> bool:
    return bool(_KEY.fullmatch(column.type)) and not column.name.lower().startswith(STATE)


def is_time(type: str) -> bool:
    return bool(_TIME.fullmatch(type))


def can_measure(function: str, type: str) -> bool:
    if function == "count" or _NUMBER.fullmatch(type):
        return True
    return function != "avg" and (is_time(type) or type in ("DATE", "BOOLEAN"))


def ranged_columns(layout: Layout, summaries: pa.Table) -> dict[str, float]:
    """The first few times and counters, with what a typical chunk spans: seconds, or values."""
    known = Summaries(layout, summaries)
    spans = {column.name: _span(known, column.name) for column in layout.columns}
    return dict([(name, span) for name, span in spans.items() if span is not None][:MOST_RANGED])


@np.errstate(all="ignore")
def _span(summaries: Summaries, name: str) -> float | None:
    type = summaries.types[name]
    if not (is_time(type) or type in ("BIGINT", "UINTEGER", "INTEGER")):
        return None
    ends = summaries.seconds(name) if is_time(type) else summaries.span(name)
    low, high = ends.low[ends.is_closed], ends.high[ends.is_closed]
    if not len(low) or name.lower().startswith(STATE):
        return None
    span = float(np.median(high - low))
    is_counter = LEAST_COUNTER_SPAN <= span <= MOST_COUNTER_SHARE * min(np.ptp(low), np.ptp(high))
    return span if is_time(type) or is_counter else None
