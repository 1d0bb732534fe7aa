"""Making segments, from the parts of parcels or from other segments."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import DiskFull
from foresum.model.shards import SPREAD, Facts, Sharding, Span
from foresum.model.table import Column
from foresum.scan.decode import Texts, Vector, arrow_type, to_arrow
from foresum.synopses.shards import segments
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
    return segments.write(path, rows, span.chunks, span.columns, key, span.order)


def from_parts(
    engine: Engine, columns: Sequence[Column], parts: Sequence[tuple[records.Form, memoryview]]
) -> pa.Table:
    """Gives the rows of one shard's parts."""
    columns = *columns, *_OWN_COLUMNS
    texts = {place: Texts() for place, column in enumerate(columns) if column.type == "VARCHAR"}
    vectors = records.unpack(parts, len(columns), texts)
    arrays = {
        column.name: _array(vectors[place], arrow_type(engine, column.type), texts.get(place))
        for place, column in enumerate(columns)
    }
    return pa.table(arrays)


def _array(vector: Vector, kind: pa.DataType, texts: Texts | None) -> pa.Array:
    if texts is not None:
        numbers = pa.array(vector.values[1:], mask=vector.codes == 0 if vector.has_nulls else None)
        return pa.DictionaryArray.from_arrays(numbers, texts.array(), safe=False)
    if pa.types.is_floating(kind):
        vector = vector._replace(values=vector.values.view(np.float64))
    return to_arrow(vector, kind, Texts())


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
