"""Making segments, from the parts of parcels or from other segments."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import DiskFull
from foresum.model.shards import SPREAD, Facts, Sharding, Span
from foresum.model.table import Column
from foresum.scan.decode import Texts, Vector, arrow_type, to_arrow
from foresum.synopses.shards import census, segments
from foresum.synopses.shards.building import records

SPARE_SHARE, MOST_SPARE = 0.1, 4 << 30
"""The lesser of these stays free on a disk, for the sake of jobs and of the other synopses."""
_OWN_COLUMNS = Column("_chunk", "UINTEGER"), Column(SPREAD, "BOOLEAN")


def require_spare(folder: Path, size: float) -> None:
    """Raises `DiskFull` unless that folder's disk can spare so many bytes for shards."""
    disk = shutil.disk_usage(folder)
    if disk.free - size < min(SPARE_SHARE * disk.total, MOST_SPARE):
        raise DiskFull(f"a worker's disk has no room for shards, at {folder}")


def write(path: Path, sharding: Sharding, span: Span, rows: pa.Table) -> Facts:
    key = sharding.key.name if sharding.key else None
    if key and sharding.is_census:
        size = segments.write(path, rows[:0], span.chunks, span.columns, key, {}).size
        return replace(census.count_keys(rows, key, (c.name for c in span.columns[1:])), size=size)
    return segments.write(path, rows, span.chunks, span.columns, key, span.order, span.ranged)


def from_parts(
    engine: Engine, columns: Sequence[Column], parts: Sequence[tuple[records.Form, memoryview]]
) -> pa.Table:
    """Gives the rows of one shard's parts. Integers are left 64 bits wide."""
    columns = *columns, *_OWN_COLUMNS
    texts = {place: Texts() for place, column in enumerate(columns) if column.type == "VARCHAR"}
    vectors = records.unpack(parts, len(columns), texts)
    arrays = {
        c.name: _array(vectors[n], arrow_type(engine, c.type), texts.get(n))
        for n, c in enumerate(columns)
    }
    return pa.table(arrays | {SPREAD: vectors[-1].values[1:] != 0})


def _array(vector: Vector, kind: pa.DataType, texts: Texts | None) -> pa.Array:
    """The vector has a value for each row, so most types need no copy."""
    kind = pa.int64() if texts is not None or pa.types.is_integer(kind) else kind
    if kind.bit_width != 64:
        values = vector.values.view(np.float64) if pa.types.is_floating(kind) else vector.values
        return to_arrow(vector._replace(values=values), kind, Texts())
    valid = vector.has_nulls and pa.py_buffer(np.packbits(vector.codes != 0, bitorder="little"))
    buffers = [valid or None, pa.py_buffer(vector.values[1:])]
    array = pa.Array.from_buffers(kind, len(vector.codes), buffers)
    return (
        array if texts is None else pa.DictionaryArray.from_arrays(array, texts.array(), safe=False)
    )


def from_segments(engine: Engine, span: Span, parts: Sequence[tuple[Span, Path]]) -> pa.Table:
    """Gives the span's rows among those of these segments. Raises `segments.Damaged`."""
    tables = []
    for part, path in parts:
        footer, wanted = segments.Segment(path).footer, span.chunks & part.chunks
        if wanted - footer.chunks or any(c.name not in footer.columns for c in span.columns):
            raise segments.Damaged(path)
        tables.append(segments.read(engine, path, span.columns, wanted))
    return pa.concat_tables(tables)


def tally(paths: Sequence[Path]) -> Facts | None:
    """Gives the facts of these segments together, or None if one cannot be read."""
    with suppress(segments.Damaged):
        return sum((segments.Segment(path).facts for path in paths), Facts())
    return None
