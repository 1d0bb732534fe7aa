"""Knows a compressed text file by what it unpacks to. See `Chunk.unpacked`."""

from functools import partial
from itertools import chain
from pathlib import Path

from foresum.tables.stores import storage
from foresum.tables.text.records import open_bytes


def unpacked_of(path: Path, compression: str) -> str:
    """What `content_of` would give once it had been unpacked. Empty if it is not compressed."""
    if compression == "none":
        return ""
    with open_bytes(path, compression) as stream:
        if len(start := stream.read(storage.HASHED_WHOLE + 1)) <= storage.HASHED_WHOLE:
            return storage.fingerprint_of(start)
        return storage.digest_of(chain([start], iter(partial(stream.read, 2**20), b"")))
