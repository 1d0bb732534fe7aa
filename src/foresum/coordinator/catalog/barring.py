"""Keeps what a purge has erased from coming back on the disk of a worker that was forgotten.

The rule: a file may count unless it is old enough to have been hidden from a purge, and lies where
that purge could not look. That is a worker which was forgotten, or a folder in which some table of
that name had files, and whose disk was missing then. `mounting` and `former` find those folders.

A bar is never lifted, as the disk that has the old files may be mounted at any later time. It
holds only for files from before the purge, so touching one has it counted. Nor does it hold for
a file that the table has under another path, or one that the purge saw in the lost disk's place.

A bar's key is a forgotten worker's name, or a name and a scope that it lost with a disk. It has
only the scope's digest, as a folder's name may be the erased value.
"""

from collections.abc import Collection, Iterable, Mapping, Set
from functools import cache
from hashlib import blake2b
from itertools import chain, takewhile
from math import inf
from pathlib import PurePosixPath
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.catalog.looking import Differences, copy_of
from foresum.coordinator.catalog.mounting import Lost, folder_of, scopes_of, stamps_by_scope
from foresum.model.entry import Places
from foresum.model.purge import Purge
from foresum.model.table import Table
from foresum.tables import ON_WORKERS, Listed
from foresum.tables.listing import WILDCARD
from foresum.tables.mounts import MOUNTED, with_parents
from foresum.tables.watching import Seen

WITHIN = "\0"
ROUNDING = 1e-6
"""In seconds. A float holds a stamp no better."""


class Past(NamedTuple):
    """What a new table takes over from the last one of its name."""

    table: Table | None = None
    forgotten: frozenset[str] = frozenset()
    barred: Mapping[str, float] = {}
    places: Places = Places()


def may_share_files(*sources: str) -> bool:
    """On the workers' own disks."""
    paths = (PurePosixPath(source.removeprefix(ON_WORKERS)).parts for source in sources)
    roots = (takewhile(lambda part: not WILDCARD.search(part), parts) for parts in paths)
    is_nested = all(len(set(parts)) == 1 for parts in zip(*roots, strict=False))
    return is_nested and all(source.startswith(ON_WORKERS) for source in sources)


def on_lost(
    lost: Lost, seen: Mapping[str, list[Listed]], began: float, ended: float = inf
) -> dict[str, float]:
    """The bars of a purge that has `seen` these files where the lost folders were.

    They were written after the disk went, so each bar ends at the first. Under a bare mount point
    they may have lain hidden instead, unless they were written since the table `ended`.
    """
    bars = {}
    for holder, scopes in lost.items():
        stamps = stamps_by_scope(seen.get(holder, ()))
        for scope in (scope for scope in scopes if not scope.endswith(MOUNTED)):
            is_bare = any(above + MOUNTED in scopes for above in with_parents([scope]))
            last = max(scopes[scope], ended * 1e9 if is_bare else 0)
            since = (stamp / 1e9 - ROUNDING for stamp in stamps.get(scope, ()) if stamp > last)
            bars[key_for(holder, scope)] = min([began, *since])
    return bars


def joined(*all_bars: Mapping[str, float]) -> dict[str, float]:
    return {key: max(bars.get(key, 0.0) for bars in all_bars) for key in chain(*all_bars)}


def wholly(barred: Iterable[str]) -> set[str]:
    """The workers that have a bar on all their folders."""
    return {key for key in barred if WITHIN not in key}


def begun(
    purge: Purge, last: Purge | None, source: str, forgotten: Set[str], former: Mapping[str, float]
) -> Purge:
    """With its bars. They hold for any folder if the erased files may have lain elsewhere."""
    barred = last.barred if last else {}
    if former or not source.startswith(ON_WORKERS) or (last and barred and last.source != source):
        source = ON_WORKERS
    barred = joined(barred, former, dict.fromkeys(forgotten, purge.began))
    return replace(purge, barred=barred, source=source)


def left_by(
    purge: Purge | None, source: str, forgotten: Set[str] = frozenset()
) -> dict[str, float]:
    """The bars that the last purge of its name puts on a table that forgets these holders."""
    return purge.bars(forgotten) if purge and may_share_files(purge.source, source) else {}


def still_forgotten(holders: Set[str], seen: Mapping[str, Seen]) -> list[str]:
    """One that has listed no file may be yet to mount its disk."""
    return sorted(h for h in holders if not (h in seen and seen[h].files))


def at_first(past: Past, seen: Mapping[str, Seen]) -> dict[str, set[str]]:
    """By holder, the paths that a first version leaves out.

    A copy of another holder's file is let in, since copies that differ are refused.
    """
    if not past.barred:
        return {}
    others = {(f.path, f.size) for h in seen for f, at in _bars(h, seen[h], past.barred) if not at}
    found = {}
    for holder in seen.keys() & _holders(past.barred):
        older = _older(holder, seen[holder], past.barred, past.table)
        found[holder] = {f.path for f in older if (f.path, f.size) not in others}
    return found


def later(
    table: Table,
    places: Places,
    seen: Mapping[str, Seen],
    changes: Mapping[str, Differences],
    dropped: Collection[str],
) -> dict[str, set[str]]:
    """By holder, the paths that a refresh leaves out. It forgets the holders `dropped`.

    A copy of a chunk that stays is let in, since it joins that chunk only if it is the same.
    """
    if not (barred := seen.keys() & _holders(places.barred)):
        return {}
    lost = {(holder, path) for holder, found in changes.items() for path in found.lost}

    def may_join(file: Listed) -> bool:
        chunk = table.by_path.get(file.path)
        holders = chunk.holders if chunk and chunk.size == file.size else ()
        return any(h not in dropped and (h, file.path) not in lost for h in holders)

    older = {h: _older(h, seen[h], places.barred, table) for h in barred}
    return {h: {f.path for f in files if not may_join(f)} for h, files in older.items()}


def _older(
    holder: str, seen: Seen, barred: Mapping[str, float], table: Table | None
) -> list[Listed]:
    """Those that the table lacks, even if it has a later version at their path.

    A file that moves with its folder keeps its stamp, and is known by that and its inode.
    """

    def is_kept(file: Listed) -> bool:
        copy = copy_of(table, holder, file.path) if table else None
        return copy is not None and copy.stamp == file.stamp

    files = _bars(holder, seen, barred)
    older = [f for f, purged in files if purged and f.stamp < purged * 1e9 and not is_kept(f)]
    held = {copy for chunk in (table.chunks if table and older else ()) for copy in chunk.copies}
    return [f for f in older if not (f.inode and (holder, f.stamp, f.inode) in held)]


def _bars(holder: str, seen: Seen, barred: Mapping[str, float]) -> list[tuple[Listed, float]]:
    """Each file with the time of its latest bar, or 0."""

    @cache
    def latest(folder: str) -> float:
        return max(barred.get(key, 0.0) for key in {holder, *_keys(holder, scopes_of({folder}))})

    return [(file, latest(folder_of(file.path))) for file in seen.files]


def key_for(holder: str, scope: str) -> str:
    digest = blake2b(scope.encode(errors="surrogatepass"), digest_size=8).hexdigest()
    return holder + WITHIN + digest


def _keys(holder: str, scopes: Iterable[str]) -> set[str]:
    return {key_for(holder, scope) for scope in scopes}


def _holders(keys: Iterable[str]) -> set[str]:
    return {key.partition(WITHIN)[0] for key in keys}
