"""Making segments, from the parts of parcels or from other segments."""

import shutil
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import DiskFull
from foresum.model.synopses.shards import SPREAD, Facts, Sharding, Span
from foresum.model.table import Column
from foresum.native import Flags
from foresum.scan.decode import Texts, arrow_type
from foresum.scan.decode.arrow import values_to_arrow
from foresum.scan.decode.vector import counting
from foresum.synopses.shards import census, segments
from foresum.synopses.shards.building import records
from foresum.synopses.shards.rollups.building import added_up

SPARE_SHARE, MOST_SPARE = 0.1, 4 << 30
"""The lesser of these stays free on a disk, for the sake of jobs and of the other synopses."""
_OWN_COLUMNS = Column("_chunk", "UINTEGER"), Column(SPREAD, "BOOLEAN")


def require_spare(folder: Path, size: float) -> None:
    """Raises `DiskFull` unless that folder's disk can spare so many bytes for shards."""
    disk = shutil.disk_usage(folder)
    if disk.free - size < min(SPARE_SHARE * disk.total, MOST_SPARE):
        raise DiskFull(f"a worker's disk has no room for shards, at {folder}")


def write_parts(
    engine: Engine, path: Path, sharding: Sharding, span: Span, parts: Iterable[memoryview]
) -> Facts:
    """Writes a segment from one shard's parts of parcels."""
    return write(path, sharding, span, from_parts(engine, span.columns, parts))


def add_up_part(engine: Engine, path: Path, span: Span, parts: Iterable[memoryview]) -> int:
    """Keeps one part of a rollup's segment at that path. Gives the rows that it was dealt."""
    rows = from_parts(engine, span.columns, parts)
    totals = added_up(engine, span, rows)
    with pa.ipc.new_stream(str(path), totals.schema) as stream:
        stream.write_table(totals)
    return len(rows)


def write_totals(path: Path, span: Span, parts: Sequence[Path], dealt: int) -> Facts:
    """Writes a rollup's segment from what `add_up_part` has kept."""
    tables = [pa.ipc.open_stream(pa.memory_map(str(part))).read_all() for part in parts]
    rows = pa.concat_tables([*filter(len, tables)] or tables[:1], promote_options="permissive")
    facts = segments.write(path, rows, span.chunks, span.columns, None, span.order, span.ranged)
    return replace(facts, merged=dealt - len(rows), peaks=None)


def write(path: Path, sharding: Sharding, span: Span, rows: pa.Table) -> Facts:
    key = sharding.key.name if sharding.key else None
    if key and sharding.is_census:
        size = segments.write(path, rows[:0], span.chunks, span.columns, key, {}).size
        return replace(census.count_keys(rows, key, (c.name for c in span.columns[1:])), size=size)
    return segments.write(path, rows, span.chunks, span.columns, key, span.order, span.ranged)


def from_parts(engine: Engine, columns: Sequence[Column], parts: Iterable[memoryview]) -> pa.Table:
    """Gives the rows of one shard's parts. Integers are left 64 bits wide."""
    unpacker, arrays = records.Unpacker(parts), {}
    for column in *columns, *_OWN_COLUMNS:
        texts = Texts() if column.type == "VARCHAR" else None
        arrays[column.name] = _array(*unpacker.take(texts), arrow_type(engine, column.type), texts)
    return pa.table(arrays)


def _array(
    values: np.ndarray, is_valid: Flags | None, kind: pa.DataType, texts: Texts | None
) -> pa.Array:
    kind = pa.int64() if pa.types.is_integer(kind) else kind
    if texts is None:
        array = values_to_arrow(values, None, kind, Texts())
    else:
        array = pa.DictionaryArray.from_arrays(values.view(np.int32), texts.array(), safe=False)
    if is_valid is None:
        return array
    bitmap, places = np.packbits(is_valid, bitorder="little"), np.zeros(len(is_valid), np.uint32)
    places[np.flatnonzero(is_valid)] = counting(len(values))
    buffers = [pa.py_buffer(bitmap), pa.py_buffer(places)]
    return pc.take(
        array, pa.Array.from_buffers(pa.uint32(), len(places), buffers), boundscheck=False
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
