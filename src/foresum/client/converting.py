"""Handing a column to a library whose types cannot hold all of DuckDB's values."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.arrow.spelling import PER_SECOND, has_infinite_moment, parts_of
from foresum.model.errors import TableError


@contextmanager
def converting(name: str, column: pa.ChunkedArray, library: str) -> Iterator[None]:
    """Raises `TableError`, with the column's name, for a value that would fail or change."""
    try:
        if any(map(has_infinite_moment, column.chunks)):
            raise ValueError("it has an infinite date or time")
        yield
    except (ValueError, OverflowError, KeyError, pa.ArrowException) as error:
        raise TableError(
            f"{library} cannot hold {name}: {error}. Cast it to VARCHAR, or use to_arrow()"
        ) from error


def for_polars(name: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Polars has durations, but no intervals."""
    if any(map(_has_end_of_day, column.chunks)):  # which it would make null
        raise ValueError("it has the time 24:00")
    if not pa.types.is_interval(column.type):
        return column
    with converting(name, column, "Polars"):
        values = column.to_pylist()
        if any(value and value.months for value in values):
            raise ValueError("it has an interval with months")
        micros = [v and v.days * 86_400 * 10**6 + v.nanoseconds // 1000 for v in values]
        return pa.chunked_array([micros], pa.duration("us"))


def for_python(column: pa.ChunkedArray) -> list[Any]:
    """Arrow would make midnight of 24:00, and cut a time's nanoseconds."""
    if any(map(_has_end_of_day, column.chunks)):
        raise ValueError("it has the time 24:00")
    if any(map(_has_nanoseconds, column.chunks)):
        raise ValueError("it has a time with nanoseconds")
    return list(column.to_pylist())


def _has_nanoseconds(array: pa.Array) -> bool:
    if pa.types.is_nested(array.type):
        return any(map(_has_nanoseconds, parts_of(array)))
    if array.type != pa.time64("ns"):
        return False
    return bool(pc.max(pc.nanosecond(array)).as_py())


def _has_end_of_day(array: pa.Array) -> bool:
    if pa.types.is_nested(kind := array.type):
        return any(map(_has_end_of_day, parts_of(array)))
    if not pa.types.is_time64(kind):
        return False
    return bool((pc.max(array.cast(pa.int64())).as_py() or 0) >= 86_400 * PER_SECOND[kind.unit])
