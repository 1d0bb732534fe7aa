"""Working files that end in a checksum, so that a disk cannot change them unseen."""

import errno
from pathlib import Path
from typing import BinaryIO

from zlib_ng.zlib_ng import crc32

_SEAL_BYTES, _PIECE_BYTES = 4, 1 << 20


def damaged(path: str | Path) -> OSError:
    """The file is deleted, so that whoever looks for it next finds it lost, and makes it again."""
    Path(path).unlink(missing_ok=True)
    return OSError(errno.EIO, "a working file fails its checksum", str(path))


def seal(data: bytes | memoryview, before: int = 0) -> bytes:
    """What must follow `data`. `before` is the checksum of anything ahead of it."""
    return crc32(data, before).to_bytes(_SEAL_BYTES)


class Sealer:
    """A file to write to, which is sealed as it closes."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._checksum = file, 0

    @property
    def closed(self) -> bool:
        return self._file.closed

    def tell(self) -> int:
        return self._file.tell()

    def write(self, data: bytes | memoryview) -> int:
        self._checksum = crc32(data, self._checksum)
        return self._file.write(data)

    def close(self) -> None:
        if not self.closed:
            with self._file:
                self._file.write(seal(b"", self._checksum))


def read_sealed(path: Path) -> memoryview:
    """Without the seal. Raises `OSError`."""
    data = memoryview(path.read_bytes())
    if data[-_SEAL_BYTES:] != seal(data[:-_SEAL_BYTES]):
        raise damaged(path)
    return data[:-_SEAL_BYTES]


def check_sealed(path: Path) -> None:
    """For a file that is too large to read whole. Raises `OSError`."""
    checksum, end = 0, path.stat().st_size - _SEAL_BYTES
    with path.open("rb") as file:
        for start in range(0, end, _PIECE_BYTES):
            checksum = crc32(file.read(min(_PIECE_BYTES, end - start)), checksum)
        if file.read() != seal(b"", checksum):
            raise damaged(path)
