"""Proof that a file is still the one that was inspected, and whose fault a failed read is.

A fingerprint hashes a file's size and both its ends, so copies agree and a footer is covered.
Small files are hashed whole. A rewrite in the middle of a large file would slip past that, and
past size and modification time, which programs can set. So each copy also has a stamp, its change
time, which they cannot. A large file must keep its stamp; a small one may be copied or restored.

A disk may damage a file and leave its stamp, so each read also checks the bytes that it uses: see
`checking`. For S3, see `downloads`.
"""

import csv
import errno
import hashlib
import os
import re
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb
import psutil
import pyarrow as pa
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from foresum.model.disks import Hindered
from foresum.model.errors import ChunkError, QueryError, Unavailable
from foresum.model.table import Chunk
from foresum.tables.stores import s3, sums
from foresum.tables.stores.checking import DAMAGED, Check
from foresum.tables.stores.s3_client import Outage

HASHED_WHOLE = 8 * 2**20
END_BYTES = 64 * 1024
GROWN = "+"
"""0.3.0 hashed every byte of a text file that it had seen to grow, and ended its fingerprint so."""
SHORTAGES = errno.EAGAIN, errno.EMFILE, errno.ENFILE
PASSING = (
    *(errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.ECONNRESET, errno.ECONNABORTED),
    *(errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.ENETUNREACH),
    *SHORTAGES,
)
"""A network file system that is away, or a machine that is short of something."""
REMOTE = re.compile(r"nfs4?|cifs|smb3|ceph|lustre|beegfs|gpfs|afs|9p|virtiofs|fuse(\..*)?")
MADE_UP_INODES = re.compile(r"cifs|smb3|afs|9p|virtiofs|vfat|exfat|fuse.*")
"""On these, a file's number may differ between machines, or from one mount to the next."""
_keeps_inodes: dict[int, bool] = {}
"""By device."""
CHANGED = s3.CHANGED


@contextmanager
def blame(path: str, chunk: int | None = None) -> Iterator[None]:
    """Turn a failure to read into a `ChunkError`, or `Unavailable` if it may pass."""
    try:
        yield
    except MemoryError:
        raise
    except (OSError, ValueError, csv.Error, pa.ArrowException) as error:
        raise failure(path, chunk, error) from error


def failure(path: str, chunk: int | None, error: Exception) -> ChunkError | Unavailable:
    cause = error.__cause__ if isinstance(error, QueryError) else error
    message = explain(path, error)
    return unavailable(cause, message) if is_passing(cause, path) else ChunkError(message, chunk)


def unavailable(passing: BaseException | None, message: str) -> Unavailable:
    """A job waits for ever for a mount or a store, but not for a machine that lacks descriptors."""
    return (Hindered if _number_of(passing) in SHORTAGES else Unavailable)(message)


def _number_of(error: BaseException | None) -> int | None:
    """DuckDB tells only in words. Its other kinds of error may quote the data."""
    if isinstance(error, duckdb.IOException):
        return next((n for n in PASSING if str(error).endswith(os.strerror(n))), None)
    return error.errno if isinstance(error, OSError) else None


def is_passing(error: BaseException | None, path: str = "") -> bool:
    """Whether the way to a file failed, and not the file."""
    if isinstance(error, OSError) and error.errno == errno.EIO:
        return is_remote(str(error.filename or path))
    if isinstance(error, OSError) and error.errno:
        return error.errno in (*PASSING, errno.ENOSPC)  # an object's local copy needs room
    if isinstance(error, duckdb.IOException):
        if str(error).endswith(os.strerror(errno.EIO)):
            return is_remote(quoted[1] if (quoted := re.search('"(/.*)"', str(error))) else path)
        return _number_of(error) in PASSING
    return isinstance(error, Outage)


def is_remote(path: str) -> bool:
    """From a disk, EIO means a bad sector. A soft NFS mount and its like give it for a timeout."""
    return bool(REMOTE.fullmatch(file_system(path)))


def inode(path: str, status: os.stat_result) -> int:
    """What tells a file from another of the same size and stamp, or 0 if nothing does."""
    if status.st_dev not in _keeps_inodes:
        _keeps_inodes[status.st_dev] = not MADE_UP_INODES.fullmatch(file_system(path))
    return status.st_ino if _keeps_inodes[status.st_dev] else 0


def file_system(path: str) -> str:
    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    real = Path(os.path.realpath(path))
    return next((kinds[place] for place in (real, *real.parents) if place in kinds), "")


def explain(path: str, error: Exception) -> str:
    """The file and the cause, without DuckDB's advice on options that are not the user's to set."""
    cause = "it is missing" if isinstance(error, FileNotFoundError) else str(error).strip()
    if "max_line_size" in cause:
        cause = "it has a line of over 2 MiB. Shorten that, or save the file as Parquet"
    cause = re.split(r"\n(?:\n|Try |Possible )", cause)[0]
    if "Invalid string encoding found in Parquet" in cause:
        cause += " To read its bytes, state that column as BLOB in `types`"
    return f"cannot read {path}: {cause}"


def fingerprint(path: Path, whole: bool = False) -> str:
    with path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        digest = hashlib.sha256(str(size).encode())
        if size > HASHED_WHOLE and not whole:
            digest.update(file.read(END_BYTES))
            file.seek(size - 8)
            footer, magic = struct.unpack("<I4s", file.read(8).ljust(8))
            tail = END_BYTES + (min(footer, HASHED_WHOLE // 2) if magic == b"PAR1" else 0)
            file.seek(size - tail)
        while piece := file.read(min(2**20, size - file.tell())):
            digest.update(piece)
    return digest.hexdigest()[:24]


def fingerprint_of(data: bytes) -> str:
    """Of a small file with these bytes."""
    return hashlib.sha256(str(len(data)).encode() + data).hexdigest()[:24]


def outline(size: int, read: Callable[[int, int], bytes]) -> str:
    """What a large file shares with all that have its bytes, wherever they lie."""
    ends = read(0, END_BYTES), read(size - END_BYTES, size)
    return f"~{size} {digest_of(ends)}"


def digest_whole(path: Path) -> str:
    return digest_of(pieces_of(path))


def digest_of(pieces: Iterable[bytes | memoryview]) -> str:
    """Gives a hash of every byte, by which copies are compared and erased files are known.

    GMAC under a fixed key tells accidental differences as well as SHA-256, in a tenth of the time.
    """
    mac = Cipher(algorithms.AES(bytes(16)), modes.GCM(bytes(12))).encryptor()
    for piece in pieces:
        mac.authenticate_additional_data(piece)
    mac.finalize()
    return mac.tag.hex()


def pieces_of(path: Path) -> Iterator[memoryview]:
    """Each overwrites the last."""
    piece = memoryview(bytearray(2**18))
    with path.open("rb", buffering=0) as file:
        left = os.fstat(file.fileno()).st_size
        while size := file.readinto(piece[:left]):
            yield piece[:size]
            left -= size


def is_conclusive(path: str, size: int) -> bool:
    """Whether the fingerprint covers every byte."""
    return size <= HASHED_WHOLE or s3.is_url(path)


def stamp_of(path: str, chunk: Chunk) -> int:
    """The stamp of a local copy. Raises `ValueError` if it shows the copy to be another file."""
    status = os.stat(path)  # noqa: PTH116 (building a Path takes longer than the call)
    is_same = status.st_ctime_ns in chunk.stamps or (
        is_conclusive(chunk.path, chunk.size) and _has_fingerprint(path, chunk)
    )
    if status.st_size != chunk.size or not is_same:
        raise ValueError(CHANGED)
    return status.st_ctime_ns


def _has_fingerprint(path: str, chunk: Chunk) -> bool:
    found = fingerprint(Path(path), chunk.fingerprint.endswith(GROWN))
    return found == chunk.fingerprint.removesuffix(GROWN)


def require_fingerprint(path: str, chunk: Chunk) -> None:
    if not _has_fingerprint(path, chunk):
        raise ValueError(DAMAGED)


def check(path: str, chunk: Chunk) -> int:
    """Holds a local copy to its stamp and its fingerprint. Gives the stamp."""
    stamp = stamp_of(path, chunk)
    require_fingerprint(path, chunk)
    return stamp


def check_whole(path: str, chunk: Chunk) -> None:
    """Holds every byte of a copy to the most that is known of them."""
    if sums.has_sums(chunk):
        Check(path, chunk).require(None)
        return
    require_fingerprint(path, chunk)
    if chunk.content and digest_whole(Path(path)) != chunk.content:
        raise ValueError(DAMAGED)
