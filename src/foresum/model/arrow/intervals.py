"""An upload's durations as intervals. Left as they are, they would have hours and no days."""

import numpy as np
import pyarrow as pa

from foresum.model.arrow.nesting import with_leaves
from foresum.model.arrow.spelling import PER_SECOND, types_in

DAY = 86_400


def with_intervals(rows: pa.Table) -> pa.Table:
    for place, field in enumerate(rows.schema):
        if any(map(_may_last, types_in(field.type))):
            column = with_leaves(rows[place], _intervals)
            rows = rows.set_column(place, field.with_type(column.type), column)
    return rows


def _may_last(kind: pa.DataType) -> bool:
    return bool(pa.types.is_duration(kind.value_type if pa.types.is_dictionary(kind) else kind))


def _intervals(durations: pa.Array) -> pa.Array:
    """With whole days as days, as DuckDB reads a frame."""
    if not pa.types.is_duration(durations.type):
        return durations
    counts, scale = (
        durations.cast(pa.int64()).fill_null(0).to_numpy(),
        PER_SECOND[durations.type.unit],
    )
    days, rest = np.divmod(np.abs(counts), DAY * scale)
    parts = np.sign(counts) * days, np.sign(counts) * rest * (10**9 // scale)
    values = [(0, *each) for each in zip(*(part.tolist() for part in parts), strict=True)]
    nulls = durations.is_null().to_numpy(zero_copy_only=False)
    return pa.array(values, pa.month_day_nano_interval(), mask=nulls)
