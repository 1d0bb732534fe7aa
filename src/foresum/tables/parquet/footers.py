"""What a Parquet footer tells: the ranges of columns, and where row groups and columns lie.

Footers are read with pyarrow, which gives typed statistics. `quirks` judges which of those may be
believed.
"""

import json
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum.model.sql.types import FLOATS
from foresum.model.table import Route, Shape
from foresum.tables.schema import is_ordered

MICROSECONDS = {"milliseconds": 1000, "microseconds": 1}
NANOSECONDS = {"milliseconds": 10**6, "microseconds": 10**3, "days": 86_400 * 10**9}

Span = tuple[int, int]
"""A range of bytes, without its end."""


UNITS = {"": "days", "ms": "milliseconds", "us": "microseconds"}
"""By Arrow's names for them."""


class Wanted(NamedTuple):
    """What a query reads of a file."""

    columns: Collection[int]
    """Numbered as in the file."""
    choose: Callable[[int], Sequence[int]] | None = None
    """Given the number of row groups, the ones that are read, if not all."""

    def groups(self, count: int) -> list[int]:
        return sorted(map(int, self.choose(count) if self.choose and count else range(count)))


class Stored(NamedTuple):
    """One stored column in one row group that has rows."""

    rows: int
    part: pq.ColumnChunkMetaData
    statistics: pq.Statistics
    """Or None."""


def read_footer(path: str | Path) -> pq.FileMetaData:
    """As `pq.read_metadata` of a local file, without preparing to read its rows."""
    with pa.OSFile(str(path)) as file:
        (reader := pq.ParquetReader()).open(file, arrow_extensions_enabled=True)
        _ = reader.column_paths  # which raises for a name that is not UTF-8
        return reader.metadata


def stored_columns(footer: pq.FileMetaData) -> list[list[Stored]]:
    """By stored column. pyarrow makes these objects afresh each time, which is slow."""
    groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
    filled = [(group.num_rows, group) for group in groups if group.num_rows]
    if any(group.num_columns != footer.num_columns for _, group in filled):
        raise ValueError("its footer has a row group whose columns are not those of the file")
    for group in (group for group in groups if not group.num_rows):
        if any(group.column(leaf).num_values for leaf in range(group.num_columns)):
            raise ValueError("its footer has a row count of 0 for a row group that has values")
    return [
        [Stored(rows, part := group.column(leaf), part.statistics) for rows, group in filled]
        for leaf in range(footer.num_columns)
    ]


def summarise(footer: pq.FileMetaData, stored: list[list[Stored]], shape: Shape) -> dict[str, Any]:
    """The file's row of summaries, with its own columns numbered."""
    groups = [footer.row_group(number) for number in range(footer.num_row_groups)]
    row: dict[str, Any] = {
        "rows": sum(group.num_rows for group in groups),
        "blocks": max(1, len(groups)),
        "block_rows": max((group.num_rows for group in groups), default=0),
    }
    for i, (column, numbers) in enumerate(zip(shape.columns, leaves(footer), strict=True)):
        parts = [one.part for leaf in numbers for one in stored[leaf]]
        row[f"bytes{i}"] = sum(part.total_compressed_size for part in parts)
        if shape.quirks_of(column.name) & {"statistics", "julian", "local_julian"}:
            continue
        statistics = [one.statistics for leaf in numbers for one in stored[leaf]]
        if not is_ordered(column.type) or any(s is None for s in statistics):
            continue
        if all(s.has_null_count for s in statistics):
            row[f"nulls{i}"] = sum(s.null_count for s in statistics)
        filled = [
            s
            for s, part in zip(statistics, parts, strict=True)
            if not (s.has_null_count and s.null_count == part.num_values)
        ]
        if filled and all(s.has_min_max for s in filled):
            row[f"min{i}"], row[f"max{i}"] = _range(filled, column.type)
    return row


def far_times(footer: pq.FileMetaData, stored: list[list[Stored]], shape: Shape) -> list[Route]:
    """The nested places whose ranges show times that nanoseconds do not reach."""
    if not any(column.type.endswith(("]", ")")) for column in shape.columns):
        return []
    fields, found = footer.schema.to_arrow_schema(), []
    for column, field, numbers in zip(shape.columns, fields, leaves(footer), strict=True):
        if "statistics" not in shape.quirks_of(column.name):
            for leaf, route in zip(numbers, _routes(field.type), strict=True):
                if route and any(_is_far(one.statistics) for one in stored[leaf]):
                    found.append((column.name, *route))
    return found


def far_unranged(path: Path, footer: pq.FileMetaData, shape: Shape) -> list[Route]:
    """As `far_times`, for the times that have no ranges, at any depth. It reads them."""
    found: list[Route] = []
    fields = footer.schema.to_arrow_schema()
    for column, field, numbers in zip(shape.columns, fields, leaves(footer), strict=True):
        for leaf, route in zip(numbers, _routes(field.type), strict=True):
            with suppress(OSError, pa.ArrowException):
                if route is not None and _has_far_values(path, footer, leaf):
                    found.append((column.name, *route))
    return found


def _has_far_values(path: Path, footer: pq.FileMetaData, leaf: int) -> bool:
    stored, groups = footer.schema.column(leaf), list(range(footer.num_row_groups))
    if stored.physical_type != "INT96":
        parts = (footer.row_group(number).column(leaf) for number in groups)
        if stored.logical_type.type not in ("DATE", "TIMESTAMP") or all(
            part.is_stats_set and part.statistics.has_min_max for part in parts
        ):
            return False
    with pq.ParquetFile(path, metadata=footer, coerce_int96_timestamp_unit="us") as file:
        values = file.reader.read_row_groups(groups, [leaf], use_threads=False)[0]
    while values.type.num_fields:  # which lead only to that leaf
        is_struct = pa.types.is_struct(values.type)
        values = pc.struct_field(values, [0]) if is_struct else pc.list_flatten(values)
    unit = UNITS.get(getattr(values.type, "unit", "" if values.type == pa.date32() else "other"))
    if unit is None:
        return False
    ends = pc.min_max(values.cast(f"int{values.type.bit_width}")).as_py().values()
    return _reach_far(unit, [end or 0 for end in ends])


def _routes(kind: pa.DataType) -> Iterator[Route | None]:
    """To each stored column within it. None leads to the keys of a map."""
    kind = getattr(kind, "storage_type", kind)
    inner = [(kind.field(i).name, kind.field(i).type) for i in range(kind.num_fields)]
    if pa.types.is_map(kind):
        yield from [None] * _count_leaves(kind.key_type)
        inner = [("", kind.item_type)]
    for name, member in inner:
        key = name if pa.types.is_struct(kind) else None
        yield from (None if route is None else (key, *route) for route in _routes(member))
    if not inner:
        yield ()


def _is_far(stated: pq.Statistics | None) -> bool:
    if not (stated and stated.has_min_max and stated.logical_type.type in ("DATE", "TIMESTAMP")):
        return False
    unit = json.loads(stated.logical_type.to_json()).get("timeUnit", "days")
    return unit in NANOSECONDS and _reach_far(unit, [stated.min_raw, stated.max_raw])


def _reach_far(unit: str, values: list[int]) -> bool:
    """DuckDB stores infinity as the largest number, and every type has it."""
    ends = set(map(abs, values)) - {2 ** (31 if unit == "days" else 63) - 1}
    return any(end * NANOSECONDS[unit] >= 2**63 for end in ends)


def row_starts(path: Path) -> list[int]:
    """The number of each row group's first row, and then the number of rows."""
    footer = read_footer(path)
    sizes = (footer.row_group(number).num_rows for number in range(footer.num_row_groups))
    return list(accumulate(sizes, initial=0))


class Places:
    """Where each stored column of each row group lies in a file."""

    def __init__(self, footer: pq.FileMetaData) -> None:
        self.groups = footer.num_row_groups
        owners = [column for column, stored in enumerate(leaves(footer)) for _ in stored]
        found = []
        for number in range(self.groups):
            group = footer.row_group(number)
            for leaf, column in enumerate(owners):
                part = group.column(leaf)
                start = part.dictionary_page_offset or part.data_page_offset
                found.append((start, start + part.total_compressed_size, number, column))
        self.parts = np.array(sorted(found), np.int64).reshape(-1, 4)
        """The start, end, row group and top-level column of each, in order."""
        self.nbytes = self.parts.nbytes

    def spans(self, wanted: Wanted, start: int, end: int) -> list[Span]:
        """All from `start` to `end` but the unwanted columns. A reader may use what lies between
        columns, such as Bloom filters."""
        starts, ends, groups, columns = self.parts.T
        is_wanted = np.isin(columns, list(wanted.columns))
        is_wanted &= np.isin(groups, wanted.groups(self.groups))
        firsts = np.maximum.accumulate(np.append(start, ends[~is_wanted]))
        lasts = np.minimum(np.append(starts[~is_wanted], end), end)
        return [(a, b) for a, b in zip(firsts.tolist(), lasts.tolist(), strict=True) if a < b]


def leaves(footer: pq.FileMetaData) -> list[range]:
    """For each top-level column, the stored columns that make it up."""
    fields = footer.schema.to_arrow_schema()
    is_flat = len(fields) == footer.num_columns
    counts = [1] * len(fields) if is_flat else [_count_leaves(field.type) for field in fields]
    return [range(end - n, end) for n, end in zip(counts, accumulate(counts), strict=True)]


def _count_leaves(kind: pa.DataType) -> int:
    kind = getattr(kind, "storage_type", kind)
    return sum(_count_leaves(kind.field(i).type) for i in range(kind.num_fields)) or 1


def _range(statistics: list[pq.Statistics], kind: str) -> tuple[Any, Any]:
    if kind.startswith("TIMESTAMP"):  # as whole numbers, since Python's own have no nanoseconds
        stored = json.loads(statistics[0].logical_type.to_json()).get("timeUnit")
        if stored is None:
            return None, None
        unit, factor = ("ns", 1) if kind.endswith("_NS") else ("us", MICROSECONDS[stored])
        clock = pa.timestamp(unit, "UTC" if "ZONE" in kind or "TZ" in kind else None)
        low, high = min(s.min_raw for s in statistics), max(s.max_raw for s in statistics)
        if max(-low, high) * factor >= 2**63:
            return None, None
        return pa.scalar(low * factor, clock), pa.scalar(high * factor, clock)
    try:
        ends = [end for s in statistics for end in (s.min, s.max)]
    except (OverflowError, ValueError):  # a date that is infinite, or before the year 1
        return None, None
    if kind in FLOATS and not all(isinstance(end, float) for end in ends):
        return None, None  # a half-precision float, or a very wide decimal
    return min(ends), max(ends)
