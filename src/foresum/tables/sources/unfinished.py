"""Signs that a file on a file system is still being written.

A Parquet file shows that by itself, as its footer comes last. The start of a text file is a text
file too, so a text file counts only if no program has it open for writing, and it has lain still
for a while. Many finished files lack a last line end, so that alone proves nothing. A writer that
is killed, or fills its disk, mostly leaves a whole number of blocks.
"""

import fcntl
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from foresum.model.errors import TableError
from foresum.model.table import Ending
from foresum.tables.flaws import Flawed
from foresum.tables.sources.listing import kind_of
from foresum.tables.stores import storage
from foresum.tables.text.records import open_bytes

CLOSED_SECONDS, UNKNOWN_SECONDS = 1.5, 5.0
"""How long it must lie still if no program has it open, and if that cannot be known."""
HEARD_SECONDS = 600.0
"""For so long a file is taken to be open on a watch's word. A truncation by path has no close."""
BLOCK_BYTES = 4096
UNFINISHED = "it is still being written"
OPEN = f"{UNFINISHED}, and counts once its writer has closed it"


def ending_of(path: Path, compression: str) -> Ending:
    """A killed writer's log may have been compressed since, into a sound archive."""
    with open_bytes(path, compression) as stream:
        if is_plain := compression == "none":
            stream.seek(max(stream.size() - 2, 0))
        end = b""
        while piece := stream.read(2**20):
            end = (end + piece[-2:])[-2:]
    if end.removesuffix(b"\0").endswith((b"\n", b"\r")):
        return "line"
    return "block" if is_plain and not path.stat().st_size % BLOCK_BYTES else "open"


def require_closed(path: Path, was_heard_open: bool = False) -> float:
    """Raises `ValueError` if the file is open for writing. Gives how long it must yet lie still."""
    with path.open("rb", buffering=0) as file:
        is_open, status = _has_writer(path, file.fileno()), os.fstat(file.fileno())
    age = time.time() - min(status.st_mtime, status.st_ctime)  # a rename is no write
    if is_open or (is_open is None and was_heard_open and age < HEARD_SECONDS):
        raise Flawed(OPEN, "open")
    still = UNKNOWN_SECONDS if is_open is None else CLOSED_SECONDS
    return max(still - max(age, 0.0), 0.0) if age > -still else 0.0


def lacks_footer(path: Path) -> bool:
    """Whether it is a Parquet file that has been begun, and can give no rows yet."""
    with suppress(OSError, TableError), path.open("rb") as file:
        size, start = os.fstat(file.fileno()).st_size, file.read(4)
        is_begun = start == b"PAR1" or (not size and kind_of(path.name)[0] == "parquet")
        return is_begun and (size <= 8 or os.pread(file.fileno(), 4, size - 4) != b"PAR1")
    return False


def _has_writer(path: Path, descriptor: int) -> bool | None:
    """Linux grants a file's owner a lease for reading only if nobody has it open for writing."""
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO would end this process
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except BlockingIOError:
        return None if storage.is_remote(str(path)) else True  # NFS says so of most files
    except (OSError, AttributeError):
        return None
    return False
