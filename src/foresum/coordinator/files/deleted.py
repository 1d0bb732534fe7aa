"""The rows that a lake had deleted from its files when it was purged. They must stay deleted.

Such a file never leaves the table, so its digest cannot keep those rows out. They are recorded for
its bytes at its path and, as far as all the files with those bytes lack them, for its bytes alone.
"""

from collections.abc import Mapping, Sequence
from itertools import chain

from pyroaring import BitMap

from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.codec import decode, encode
from foresum.model.errors import ChunkError, TableError
from foresum.model.table import Chunk
from foresum.tables.erased import Screen, digest
from foresum.tables.lakes.deletes import ReadDeletes

Deleted = dict[int, BitMap]
BATCH_FILES = 32


def to_bytes(deleted: Mapping[int, BitMap]) -> bytes:
    return encode(sorted((key, rows.serialize()) for key, rows in deleted.items() if rows))


def from_bytes(data: bytes) -> Deleted:
    return {key: BitMap.deserialize(rows) for key, rows in decode(data, list[tuple[int, bytes]])}


def united(one: Deleted, other: Deleted) -> Deleted:
    return one | {key: one.get(key, rows) | rows for key, rows in other.items()}


async def deleted_in(workers: Workers, files: Sequence[Chunk]) -> Deleted:
    found = Deleted()
    for file, rows in zip(files, await _rows(workers, files), strict=True):
        for key in _keys(file.path, file.content or file.fingerprint):
            found[key] = found.get(key, rows) & rows
    return found


async def revived(workers: Workers, screen: Screen, files: Sequence[Chunk]) -> set[str]:
    """The paths of those that have such rows again, but for rows that an operator has accepted."""

    def keys(file: Chunk) -> set[int]:
        own = _keys(file.path, file.fingerprint) + _keys(file.path, file.content)
        return {key for key in own if key in screen.deleted}

    def lacks_them(file: Chunk, rows: BitMap, now: Deleted) -> bool:
        then = screen.deleted
        return all(then[key] & now.get(key, then[key]) <= rows for key in keys(file))

    files = list(filter(keys, files))
    pairs = zip(files, await _rows(workers, files), strict=True)
    if not (suspects := [(file, rows) for file, rows in pairs if not lacks_them(file, rows, {})]):
        return set()
    now = await deleted_in(workers, list(filter(keys, screen.table.chunks if screen.table else ())))
    return {file.path for file, rows in suspects if not lacks_them(file, rows, now)}


def _keys(path: str, content: str) -> list[int]:
    return [digest(content), digest(f"{content} {path}")] if content else []


async def _rows(workers: Workers, files: Sequence[Chunk]) -> list[BitMap]:
    each = [file.logged.deletes if file.logged else () for file in files]
    asked = list(filter(None, each))
    starts = range(0, len(asked), BATCH_FILES)
    orders = [(ReadDeletes(asked[n : n + BATCH_FILES]), (), CALL_SECONDS) for n in starts]
    try:
        replies = await ask_each(workers, orders, list[bytes]) if orders else []
    except ChunkError as error:
        raise TableError(str(error)) from error
    rows = dict(zip(asked, map(BitMap.deserialize, chain(*replies)), strict=True))
    return [rows.get(deletes, BitMap()) for deletes in each]
