"""A frame as Arrow rows that mean what it meant. Left to itself, Arrow changes some times."""

import datetime as dt
import sys
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from foresum.model.spelling import PER_SECOND

DAY = 86_400


def rows_of(frame: Any) -> pa.Table:
    """Raises `ValueError`, or what Arrow raises."""
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(frame, pandas.DataFrame):
        is_named = any(name is not None for name in frame.index.names)
        index = frame.index.to_frame(index=False) if is_named else frame.iloc[:, :0]
        index = index.drop(columns=[name for name in index if name in frame.columns])
        if len(index.columns):  # Arrow would leave out one that counts up by equal steps
            frame = pandas.concat([frame.reset_index(drop=True), index], axis=1)
        frame = frame.copy(deep=False)
        for place, (name, column) in enumerate(frame.items()):
            if isinstance(column.dtype, pandas.PeriodDtype):
                frame.isetitem(place, column.astype(str).where(column.notna()))
            elif column.dtype == object:
                frame.isetitem(place, pandas.Series(_alike(name, column), frame.index, object))
    elif isinstance(frame, Mapping):
        frame = {n: _alike(n, c) if isinstance(c, list | tuple) else c for n, c in frame.items()}
    rows = pa.table(frame)
    for place, field in enumerate(rows.schema):
        if pa.types.is_duration(field.type):
            rows = rows.set_column(place, field.name, _intervals(rows[place]))
    return rows


def _alike(name: object, values: Sequence[Any]) -> list[Any]:
    """Arrow takes a column's type from its first value, and makes the others fit."""
    times = [v for v in values if isinstance(v, dt.date | dt.time) and v == v]
    if any(isinstance(time, dt.time) and time.tzinfo for time in times):
        raise ValueError(f"{name} has times of day with a zone. Make them text")
    if len({getattr(time, "tzinfo", None) is None for time in times}) > 1:
        raise ValueError(f"{name} has times both with and without a zone")
    if not any(isinstance(time, dt.datetime) for time in times):
        return list(values)
    return [dt.datetime.combine(v, dt.time()) if type(v) is dt.date else v for v in values]


def _intervals(durations: pa.ChunkedArray) -> pa.Array:
    """With whole days as days, as DuckDB reads a frame."""
    counts, scale = (
        durations.cast(pa.int64()).fill_null(0).to_numpy(),
        PER_SECOND[durations.type.unit],
    )
    days, rest = np.divmod(np.abs(counts), DAY * scale)
    parts = np.sign(counts) * days, np.sign(counts) * rest * (10**9 // scale)
    values = [(0, *each) for each in zip(*(part.tolist() for part in parts), strict=True)]
    return pa.array(values, pa.month_day_nano_interval(), mask=durations.is_null().to_numpy())
