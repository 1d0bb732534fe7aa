"""The files that have ended on workers' disks, by path and hash, so that none returns unnoticed.

A tombstone holds only digests, as a path may spell a value that is purged. `forgetting` bounds
their number.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from foresum.model.table import POOL, Chunk, Table
from foresum.tables.erased import Known, digest
from foresum.tables.stores.storage import GROWN

ROW = np.dtype([("path", "<u8"), ("hash", "<u8"), ("witness", "<u4"), ("is_away", "?")])
"""A file has one for each process that saw it go. But if it `is_away`, as some original was not
seen to go, it has one with no witness: that copy may spread to any worker."""
Rows = npt.NDArray[np.void]
NO_ROWS: Rows = np.empty(0, ROW)
Witnesses = Mapping[str, Mapping[str, str]]
"""By path and then by holder, the process that saw a file go."""


class Tombstone(NamedTuple):
    hash: int
    witness: int

    def is_of(self, file: Known) -> bool:
        return self.hash in map(digest, filter(None, (file.content, file.fingerprint)))

    def is_at(self, path: str) -> bool:
        return self.hash == digest(path)

    def was_seen_by(self, process: str | None) -> bool:
        return self.witness == _number(process) != 0


def has_same_bytes(one: Known | Chunk, other: Known) -> bool:
    """A large file's fingerprint leaves out its middle, and 0.4.0 stored no other hash."""
    if one.content and other.content:
        return one.content == other.content
    return one.fingerprint.removesuffix(GROWN) == other.fingerprint.removesuffix(GROWN)


def key_of(holder: str, inode: int) -> str:
    """It takes the place of a path, in the two further rows of an original that is away. One has
    the file's hash, and the other has its path for that."""
    return f"\0{holder} {inode}"


def rows_of(file: Known, originals: Mapping[str, int], witnesses: Mapping[str, str]) -> Rows:
    """`originals` has each holder's inode, or 0."""
    path, hash = digest(file.path), digest(file.content or file.fingerprint)
    away = {holder: inode for holder, inode in originals.items() if holder not in witnesses}
    if witnesses and not away:
        return np.array([(path, hash, _number(each), False) for each in witnesses.values()], ROW)
    keys = (digest(key_of(holder, inode)) for holder, inode in away.items() if inode)
    marks = [(key, each, 0, True) for key in keys for each in (hash, path)]
    return np.array([*marks, (path, hash, 0, True)], ROW)


def between(
    before: Table,
    after: Table,
    witnesses: Witnesses,
    given_up: Collection[str],
    with_empty: bool = False,
) -> Rows:
    """Of the files that have ended. One with no rows changes no answer, and many are alike."""
    found, ids = [NO_ROWS], list(before.everything - after.everything) if before.is_local else []
    counts = before.summaries["rows"].take(np.searchsorted(before.ids, ids)) if ids else []
    for old, rows in zip((before.by_id[id] for id in ids), counts, strict=True):
        new = after.by_path.get(old.path)
        if (
            (with_empty or rows.as_py() != 0)
            and old.path not in given_up
            and not (new and has_same_bytes(old, new))
        ):
            originals = {holder: inode for holder, _, inode in old.copies if holder != POOL}
            found.append(rows_of(old, originals, witnesses.get(old.path, {})))
    return np.concatenate(found)


def at(rows: Rows, paths: Iterable[str]) -> dict[str, list[Tombstone]]:
    by_digest = {digest(path): path for path in (paths if len(rows) else ())}
    found = defaultdict[str, list[Tombstone]](list)
    for path, hash, witness, _ in rows[is_at(rows, by_digest)].tolist():
        found[by_digest[path]].append(Tombstone(hash, witness))
    return dict(found)


def without(rows: Rows, counted: Iterable[Chunk]) -> Rows:
    """Without those of files that count again."""
    files = {
        digest(key): chunk
        for chunk in (counted if len(rows) else ())
        for key in (chunk.path, *(key_of(holder, inode) for holder, _, inode in chunk.copies))
    }
    places = np.flatnonzero(is_at(rows, files))
    near = zip(places, rows[places].tolist(), strict=True)
    stones = ((place, Tombstone(hash, 0), files[key]) for place, (key, hash, *_) in near)
    void = [place for place, stone, file in stones if stone.is_of(file) or stone.is_at(file.path)]
    return np.delete(rows, void) if void else rows


def beyond(rows: Rows, known: Rows) -> Rows:
    """Once each, in their order, those that are not `known`."""
    _, places = np.unique(np.concatenate([known, rows]).view(f"V{ROW.itemsize}"), return_index=True)
    return rows[np.sort(places[places >= len(known)]) - len(known)]


def is_at(rows: Rows, paths: Collection[int]) -> npt.NDArray[np.bool_]:
    return np.isin(rows["path"], np.array(list(paths), np.uint64))


def _number(process: str | None) -> int:
    return digest(process) >> 32 if process else 0
