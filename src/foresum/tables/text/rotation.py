"""Tells a log that was copied and then cut from a file that has lost its bytes."""

from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from tempfile import NamedTemporaryFile

from foresum.model.table import Chunk
from foresum.tables.stores import storage
from foresum.tables.text.dialect import compression_of
from foresum.tables.text.records import open_bytes


def was_copied(old: Chunk, log: Path) -> bool:
    """Whether a file beside it, which is named after it and came later, begins with its bytes."""
    starts = tuple(log.stem + mark for mark in ".-_")
    for path in (path for path in log.parent.glob("*") if path.name.startswith(starts)):
        with suppress(OSError):
            if (stamp := path.stat().st_ctime_ns) > min(old.stamps) and any(
                _begins_with(path, stamp, compression, old.size, old.fingerprint)
                for compression in {"none", compression_of(path)}
            ):
                return True
    return False


@lru_cache(maxsize=4096)
def _begins_with(path: Path, stamp: int, compression: str, size: int, fingerprint: str) -> bool:
    with open_bytes(path, compression) as stream, NamedTemporaryFile() as start:
        while data := stream.read(min(2**20, size - start.tell())):
            start.write(data)
        start.flush()
        is_whole = fingerprint.endswith(storage.GROWN)
        return fingerprint.startswith(storage.fingerprint(Path(start.name), is_whole))
