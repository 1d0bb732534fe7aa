"""Handing a column to a library whose types cannot hold all of DuckDB's values."""

from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa

from foresum.model.errors import TableError
from foresum.model.spelling import has_infinite_moment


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
    if not pa.types.is_interval(column.type):
        return column
    with converting(name, column, "Polars"):
        values = column.to_pylist()
        if any(value and value.months for value in values):
            raise ValueError("it has an interval with months")
        micros = [v and v.days * 86_400 * 10**6 + v.nanoseconds // 1000 for v in values]
        return pa.chunked_array([micros], pa.duration("us"))
