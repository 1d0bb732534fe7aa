"""A worker's part in finding files that have changed under their stamps."""

from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from foresum.model.table import Chunk
from foresum.tables.stores import storage


class Scrub(Struct, frozen=True):
    """Asks a worker which of these chunks' files have other bytes, though no listing would tell.
    The reply is a list of ids."""

    chunks: list[Chunk]
    is_whole: bool
    """If not, only fingerprints are checked."""

    @property
    def reads(self) -> int:
        return sum(chunk.size for chunk in self.chunks) if self.is_whole else 0


def scrub(order: Scrub, folder: Path) -> list[int]:
    check, found = storage.check_whole if order.is_whole else storage.require_fingerprint, []
    for chunk in order.chunks:
        path = folder / chunk.path
        with suppress(OSError):  # which a listing or a read will meet too
            try:
                check(str(path), chunk)
            except ValueError:
                if (now := path.stat()).st_size == chunk.size and now.st_ctime_ns in chunk.stamps:
                    found.append(chunk.id)
    return found
