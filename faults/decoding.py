"""Looks for a value in files, and in whatever is compressed inside them, at any depth.

It knows no file's format. It tries every place at which a zstd, LZ4 or zlib stream might begin. So
it also reads deleted records and free pages, which a format's own reader would pass over.
"""

import re
import zlib
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

MAGICS = {
    rb"\x28\xb5\x2f\xfd": "zstd",
    rb"\x04\x22\x4d\x18": "lz4",
    rb"\x78[\x01\x5e\x9c\xda]": None,
}
STEP, LEAST_FRAME = 4096, 8


def _inflate(data: memoryview, codec: str | None) -> bytes:
    if codec is None:
        stream, parts = zlib.decompressobj(), []
        with suppress(zlib.error):
            for start in range(0, len(data), STEP):  # or it would copy all that follows the stream
                parts.append(stream.decompress(data[start : start + STEP]))
                if stream.eof:
                    break
        return b"".join(parts)
    if len(data) < LEAST_FRAME:
        return b""
    # Arrow drops what it has decoded when the bytes after a frame are no frame. So find its end.
    frame = pa.py_buffer(data[: (_zstd_end if codec == "zstd" else _lz4_end)(data)])
    with suppress(OSError, pa.ArrowException):
        return bytes(pa.input_stream(frame, compression=codec).read())
    return b""


def _zstd_end(data: memoryview) -> int:
    flags = data[4]
    is_single = flags >> 5 & 1
    at = 5 + (not is_single) + (0, 1, 2, 4)[flags & 3] + (is_single, 2, 4, 8)[flags >> 6]
    while at < len(data):
        head = int.from_bytes(data[at : at + 3], "little")
        at += 3 + (1 if head >> 1 & 3 == 1 else head >> 3)
        if head & 1:
            break
    return at + (flags & 4)


def _lz4_end(data: memoryview) -> int:
    flags = data[4]
    at = 7 + (flags & 8) + 4 * (flags & 1)
    while size := int.from_bytes(data[at : at + 4], "little") & 0x7FFFFFFF:
        at += 4 + size + (flags & 16) // 4
    return at + 4 + (flags & 4)


def holds(data: bytes, value: bytes) -> bool:
    data = data.replace(bytes(STEP), b"")  # which is most of etcd's log
    starts = (
        (found.start(), codec)
        for magic, codec in MAGICS.items()
        for found in re.finditer(magic, data)
    )
    streams = (_inflate(memoryview(data)[start:], codec) for start, codec in starts)
    return value in data or any(holds(inner, value) for inner in streams if inner)


def files_with(value: str, folder: Path | str) -> list[str]:
    """Their paths, from the folder."""
    found = []
    for path in sorted(Path(folder).rglob("*")):
        with suppress(FileNotFoundError):
            if path.is_file() and holds(path.read_bytes(), value.encode()):
                found.append(str(path.relative_to(folder)))
    return found
