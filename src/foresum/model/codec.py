"""Values to bytes and back: MessagePack, with chunk sets as Roaring bitmaps and tables as Arrow."""

from functools import cache
from typing import Any, TypeVar

import msgspec
import pyarrow as pa
from pyroaring import AbstractBitMap, FrozenBitMap

T = TypeVar("T")

ChunkSet = FrozenBitMap
"""A set of chunk ids."""
PACKED_BYTES = 1 << 20


def table_to_bytes(table: pa.Table, compression: pa.Codec | None = None) -> memoryview:
    """Each batch is copied first, as Arrow pads a slice with the values that follow it."""
    sink = pa.BufferOutputStream()
    options = compression and pa.ipc.IpcWriteOptions(compression=compression, use_threads=False)
    with pa.ipc.new_stream(sink, table.schema, options=options) as writer:
        for batch in table.to_batches():
            writer.write_batch(pa.concat_batches([batch]))
    return memoryview(sink.getvalue()).cast("B")


def table_from_bytes(data: bytes | memoryview) -> pa.Table:
    return pa.ipc.open_stream(data).read_all()


def packed_page(data: memoryview) -> memoryview:
    """Compress a large page of an answer. `table_from_bytes` reads either form.

    Each byte of a page crosses every coordinator's front process and is synced to its disk.
    """
    if len(data) < PACKED_BYTES:
        return data
    return min(data, table_to_bytes(table_from_bytes(data), pa.Codec("zstd", 1)), key=len)


def _flatten(value: object) -> bytes | memoryview:
    if isinstance(value, AbstractBitMap):
        return ChunkSet(value, optimize=True).serialize()  # a range of ids then takes 15 bytes
    if isinstance(value, pa.Table):
        return table_to_bytes(value)
    raise NotImplementedError(f"cannot encode {type(value).__name__}")


def _inflate(kind: type, data: Any) -> object:
    return table_from_bytes(data) if kind is pa.Table else ChunkSet.deserialize(data)


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind, dec_hook=_inflate)


encode = msgspec.msgpack.Encoder(enc_hook=_flatten).encode


def decode(data: bytes | bytearray | memoryview | msgspec.Raw, kind: type[T]) -> T:
    value: T = _decoder(kind).decode(data)  # type: ignore[arg-type]
    return value
