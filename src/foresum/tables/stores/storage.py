"""Proof that a file is still the one that was inspected, and whose fault a failed read is.

A fingerprint hashes a file's size and both its ends, so copies agree and a footer is covered.
Small files are hashed whole. A rewrite in the middle of a large file would slip past that, and
past size and modification time, which programs can set. So each copy also has a stamp, its change
time, which they cannot. A large file must keep its stamp; a small one may be copied or restored.

A verified hash is trusted for ten minutes, so most reads cost one `stat` before and one after. It
is not trusted for good, as a disk may damage a file without changing its stamp, nor at all where no
inode tells two files apart. Page checksums are verified at every read. For S3, see `downloads`.
"""

import csv
import errno
import hashlib
import os
import re
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import duckdb
import psutil
import pyarrow as pa
from cachetools import TTLCache, cached
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from foresum.model.disks import Hindered
from foresum.model.errors import ChunkError, QueryError, Unavailable
from foresum.model.table import Chunk
from foresum.tables.parquet.checksums import verify_pages
from foresum.tables.parquet.footers import Wanted
from foresum.tables.stores import s3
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
TRUSTED_SECONDS = 600.0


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
    return digest_of(_pieces(path))


def digest_of(pieces: Iterable[bytes | memoryview]) -> str:
    """Gives a hash of every byte, by which copies are compared and erased files are known.

    GMAC under a fixed key tells accidental differences as well as SHA-256, in a tenth of the time.
    """
    mac = Cipher(algorithms.AES(bytes(16)), modes.GCM(bytes(12))).encryptor()
    for piece in pieces:
        mac.authenticate_additional_data(piece)
    mac.finalize()
    return mac.tag.hex()


def _pieces(path: Path) -> Iterator[memoryview]:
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


@dataclass(slots=True)
class _Examined:
    unchecked: set[int] = field(default_factory=set)
    """The columns that have no checksums."""


@cached(TTLCache(2**16, TRUSTED_SECONDS), lock=threading.Lock())
def _examine(path: str, stamp: int, number: int, expected: str) -> _Examined:
    """Only a match is kept. A write sets the stamp as it begins, so a file may yet match."""
    if fingerprint(Path(path), expected.endswith(GROWN)) != expected.removesuffix(GROWN):
        raise ValueError(CHANGED)
    return _Examined()


def check(path: str, chunk: Chunk, wanted: Wanted | None) -> int:
    """Prove a local copy sound, in what is wanted of it (None for text). Gives its stamp."""
    status = os.stat(path)  # noqa: PTH116 (building a Path takes longer than the call)
    stamp = status.st_ctime_ns
    if stamp not in chunk.stamps and not is_conclusive(chunk.path, status.st_size):
        raise ValueError(CHANGED)
    examine = _examine if inode(path, status) else _examine.__wrapped__
    examined = examine(path, stamp, status.st_ino, chunk.fingerprint)
    if wanted and (fresh := set(wanted.columns) - examined.unchecked):
        checked = verify_pages(Path(path), Wanted(fresh, wanted.choose))
        if wanted.choose is None:
            examined.unchecked |= fresh - checked
    return stamp
