"""A pack's bytes: a header with a version and a checksum, then one Parquet row group.

Each column is encoded in the way that suits its values, since the budget is in bytes and every
byte saved is more rows. Columns are stored by number. The file lists their names and SQL types,
which Arrow's types do not always tell.

On a disk the header has another version, whose checksum also covers the pack's id. So a file that
holds some other pack counts as damaged.
"""

import json
import struct
import zlib

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import NotFound
from foresum.model.table import Layout
from foresum.scan.pieces import is_given_as_text

HEADER = struct.Struct("<4sHI")
MAGIC, VERSION, FILED = b"FSPK", 1, 2
TYPES = b"foresum.types"
OWN_TYPES = {"_chunk": "UINTEGER", "_weight": "DOUBLE"}
BLOCK, BLOCK_TYPE = "_block", "UINTEGER"
"""A row sample's packs also have each row's block, unless an earlier release wrote them."""
UNDIVIDED_BYTES = 1 << 20
"""A chunk that is no larger is one block to them, as it may be read in a bundle."""


def write_pack(layout: Layout, rows: pa.Table) -> bytes:
    """Of a row sample."""
    return encode_pack(_sample_types(layout), rows)


def _sample_types(layout: Layout) -> dict[str, str]:
    return {c.name: c.type for c in layout.columns} | OWN_TYPES | {BLOCK: BLOCK_TYPE}


def encode_pack(types: dict[str, str], rows: pa.Table) -> bytes:
    rows = rows.select(list(types)).rename_columns([f"c{i}" for i in range(len(types))])
    encodings = {name: e for name in rows.column_names if (e := _plain_encoding(rows[name]))}
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        rows.schema,
        compression="zstd",
        compression_level=3,
        use_dictionary=[name for name in rows.column_names if name not in encodings],
        column_encoding=encodings,
        write_statistics=False,
        store_decimal_as_integer=True,
        store_schema=False,
    ) as writer:
        writer.write_table(rows, row_group_size=max(len(rows), 1))
        writer.add_key_value_metadata({TYPES: json.dumps(types)})
    body: bytes = sink.getvalue().to_pybytes()
    return HEADER.pack(MAGIC, VERSION, zlib.crc32(body)) + body


def _plain_encoding(values: pa.ChunkedArray) -> str | None:
    """None where a dictionary is better."""
    kind = values.type
    if not (pa.types.is_integer(kind) or pa.types.is_timestamp(kind) or pa.types.is_floating(kind)):
        return None
    if pa.types.is_integer(kind) and not values.null_count and _mostly_rises(values):
        return "DELTA_BINARY_PACKED"
    if 8 * _count_distinct(values) < len(values) - values.null_count:
        return None
    return "DELTA_BINARY_PACKED" if pa.types.is_timestamp(kind) else "BYTE_STREAM_SPLIT"


def _count_distinct(values: pa.ChunkedArray) -> int:
    """Sorting takes a tenth of the time that Arrow's hashing does."""
    ordered = np.sort(values.drop_null().to_numpy().view(f"u{values.type.byte_width}"))
    return int(np.count_nonzero(ordered[1:] != ordered[:-1])) + bool(len(ordered))


def _mostly_rises(values: pa.ChunkedArray) -> bool:
    """As the first key of a sorted view does."""
    falls = pc.sum(pc.less(values[1:], values[:-1]), min_count=0).as_py()
    return bool(100 * falls < len(values))


def filed(pack_id: str, data: bytes | memoryview) -> bytes:
    """As it is kept on a disk."""
    return _with_version(FILED, pack_id, data)


def unfiled(pack_id: str, data: bytes) -> bytes:
    """An earlier release's file is not tied to its id."""
    is_filed = len(data) >= HEADER.size and HEADER.unpack_from(data)[1] == FILED
    return _with_version(VERSION, pack_id, data) if is_filed else data


def _with_version(version: int, pack_id: str, data: bytes | memoryview) -> bytes:
    magic, _, checksum = HEADER.unpack_from(data)
    header = HEADER.pack(magic, version, checksum ^ zlib.crc32(pack_id.encode()))
    return header + memoryview(data)[HEADER.size :]


class PackFile:
    def __init__(self, data: bytes | memoryview) -> None:
        """Raises `NotFound` if the bytes are damaged."""
        body = memoryview(data)[HEADER.size :]
        if data[: HEADER.size] != HEADER.pack(MAGIC, VERSION, zlib.crc32(body)):
            raise NotFound("a pack is damaged, or has an unknown version")
        self._body = pa.py_buffer(body)
        self._footer = pq.read_metadata(pa.BufferReader(self._body))
        self.types: dict[str, str] = json.loads(self._footer.metadata[TYPES])
        self._stored_as = {name: f"c{i}" for i, name in enumerate(self.types)}

    def sizes(self) -> dict[str, int]:
        """The stored bytes of each column."""
        names, group = list(self.types), self._footer.row_group(0)
        sizes = dict.fromkeys(names, 0)
        for leaf in map(group.column, range(group.num_columns)):
            number = int(leaf.path_in_schema.partition(".")[0][1:])
            sizes[names[number]] += leaf.total_compressed_size
        return sizes

    def read(self, columns: list[str], *, keep_dictionaries: bool) -> pa.Table:
        texts = [self._stored_as[name] for name in columns if self.types[name] == "VARCHAR"]
        file = pq.ParquetFile(
            pa.BufferReader(self._body),
            metadata=self._footer,
            read_dictionary=texts if keep_dictionaries else None,
        )
        stored = [self._stored_as[name] for name in columns]
        return file.read(stored, use_threads=False).select(stored).rename_columns(columns)


def conformed(engine: Engine, layout: Layout, data: bytes | memoryview) -> bytes | memoryview:
    """A row sample's pack, with just the columns that its table has now, in their order."""
    file = PackFile(data)
    if [*file.types.items()] == [*_sample_types(layout).items()]:
        return data
    rows = file.read(list(file.types), keep_dictionaries=False)
    columns = dict(zip(rows.column_names, rows.columns, strict=True))
    columns.setdefault(BLOCK, pa.nulls(len(rows), pa.uint32()))
    for column in (c for c in layout.columns if file.types.get(c.name) != c.type):
        old = pa.table({"v": columns.get(column.name, pa.nulls(len(rows)))})
        value = cast_sql("v", file.types.get(column.name), column.type)
        value += "::VARCHAR" * is_given_as_text(column.type)
        columns[column.name] = engine.query(f"SELECT {value} FROM old", old=old)[0]
    return write_pack(layout, pa.table(columns))


def cast_sql(name: str, stored: str | None, wanted: str) -> str:
    """For a column that a pack has with one type, or lacks. A removed chunk's value may not fit."""
    if stored is None:
        return f"NULL::{wanted}"
    return f"{name}::{stored}" if stored == wanted else f"TRY_CAST({name}::{stored} AS {wanted})"


def rows_of(
    pack: bytes | memoryview, chunks: ChunkSet, *, keep_dictionaries: bool = False
) -> pa.Table:
    """What a pack holds of `chunks`."""
    file, ids = PackFile(pack), pa.array(chunks.to_array(), pa.uint32())
    rows = file.read(list(file.types), keep_dictionaries=keep_dictionaries)
    is_wanted = pc.is_in(rows["_chunk"], ids)
    return rows if pc.all(is_wanted).as_py() else rows.filter(is_wanted)
