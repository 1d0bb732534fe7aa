"""Bounds a source's tombstones, so that one which an absent worker needs turns into a doubt.

The latest `MOST_KEPT` of each of two kinds are kept, so routine deletions never push out a file
whose copy is still away. Three special rows, told by their hashes, stand for what is let go.

| Row | Is at | Means |
| --- | --- | --- |
| `BOOKMARK` | A worker's key | That worker has been out of sight for every later tombstone. |
| `LAPSED` | The same | One of those was let go, so any file that it brings back may have ended. |
| `VERSIONS` | A path | Earlier files there were let go, as the shorter versions of a log are. |
"""

from collections.abc import Collection, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from foresum.coordinator.files.listings import UNKNOWN_LISTING
from foresum.coordinator.files.tombstones import ROW, Rows, Tombstone, is_at, key_of
from foresum.model.catalog.entry import SourceState
from foresum.tables.erased import digest

MOST_KEPT = 1 << 16
BOOKMARK, LAPSED, VERSIONS = range(3)
Places = npt.NDArray[np.intp]


class Sight(NamedTuple):
    absent: Collection[str] = ()
    """The workers that may have files which no survey has seen."""
    settled: Collection[str] = ()
    """Those whose files are all in the table."""
    pending: Collection[str] = ()
    """The paths of the copies that are left out."""


def sight_after(before: SourceState, after: SourceState) -> Sight:
    forgotten = {h for own in (before, after) for h, at in own.given_up.items() if not at.is_disk}
    seen = {holder for holder, listing in after.digests.items() if listing != UNKNOWN_LISTING}
    absent = after.absent_since.keys() | (after.digests.keys() | forgotten) - seen
    return Sight(absent, seen - absent - after.pending.keys(), set(chain(*after.pending.values())))


def bookmark_of(holder: str) -> str:
    return key_of(holder, 0)


def may_hide(bookmarks: Sequence[Tombstone], at_path: Sequence[Tombstone]) -> bool:
    """Whether a copy's tombstone may have been let go since its worker went out of sight."""
    if any(each.hash == LAPSED for each in bookmarks):
        return True
    return bool(bookmarks) and any(each.hash == VERSIONS for each in at_path)


def without_settled(rows: Rows, sight: Sight) -> Rows:
    if not (is_bookmark := rows["hash"] <= LAPSED).any():
        return rows
    return rows[~(is_bookmark & is_at(rows, _keys(sight.settled)))]


def new_bookmarks(rows: Rows, sight: Sight) -> Rows:
    """They go before any tombstones that are added to these."""
    new = set(_keys(sight.absent)).difference(rows["path"][rows["hash"] <= LAPSED].tolist())
    return _special(sorted(new), BOOKMARK)


def latest(rows: Rows, sight: Sight) -> Rows:
    """A file with a later one at its path goes first. None goes while its path is pending."""
    pending = [digest(path) for path in sight.pending]

    def may_go(is_away: bool) -> Places:
        is_free = (rows["hash"] > LAPSED) & ~is_at(rows, pending)
        return np.flatnonzero(is_free & (rows["is_away"] == is_away))

    if len(seen := may_go(False)) > MOST_KEPT:
        rows = _without_versions(rows, seen)
    gone = np.union1d(may_go(False)[:-MOST_KEPT], may_go(True)[:-MOST_KEPT])
    rows = rows.copy()
    earlier = rows["hash"][: gone.max(initial=0)]
    earlier[earlier == BOOKMARK] = LAPSED
    return np.delete(rows, gone)


def _without_versions(rows: Rows, places: Places) -> Rows:
    """At these places, but for the latest quarter, each path keeps only its last file."""
    own, old = rows[places], len(places) - MOST_KEPT // 4
    files = own[own["hash"] != VERSIONS][::-1]
    paths, last = np.unique(files["path"], return_index=True)
    is_last = np.isin(own["hash"] ^ own["path"], files["hash"][last] ^ paths)
    is_version = ~is_last & (own["hash"] != VERSIONS) & (np.arange(len(own)) < old)
    thinned = np.unique(own["path"][is_version])
    is_outdated = (own["hash"] == VERSIONS) & np.isin(own["path"], thinned)
    rest = np.delete(rows, places[is_version | is_outdated])
    return np.concatenate([rest, _special(thinned.tolist(), VERSIONS)])


def _keys(holders: Collection[str]) -> list[int]:
    return [digest(bookmark_of(holder)) for holder in holders]


def _special(paths: Sequence[int], hash: int) -> Rows:
    return np.array([(path, hash, 0, False) for path in paths], ROW)
