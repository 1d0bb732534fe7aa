"""Keeps what a purge has erased from coming back on the disk of a worker that was forgotten.

A bar is never lifted, as the disk that has the old files may be mounted at any later time. It
holds only for files from before the purge, so touching one has it counted. Nor does it hold for
a file that the table has under another path.

A bar's key is a forgotten worker's name, or a name and a scope that it lost with a disk.
"""

from collections.abc import Collection, Iterable, Mapping, Set
from functools import cache
from itertools import takewhile
from pathlib import PurePosixPath
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.catalog.looking import Differences, differences
from foresum.coordinator.catalog.mounting import folder_of, not_back, scopes_of
from foresum.ledger import View
from foresum.model.codec import decode
from foresum.model.entry import Places
from foresum.model.purge import Purge, unmounted_key
from foresum.model.table import Table
from foresum.tables import ON_WORKERS, Listed
from foresum.tables.listing import WILDCARD
from foresum.tables.watching import Seen

WITHIN = "\0"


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


def unmounted_in(places: Places) -> dict[str, int]:
    return _keyed(places.unmounted)


def unmounted_of(view: View, name: str, table: Table | None) -> dict[str, int]:
    """What dropped tables of that name were missing, less what the present one has back."""
    record = view.get(unmounted_key(name))
    lost: dict[str, dict[str, int]] = {}
    for key, stamp in decode(record.value, dict[str, int]).items() if record else ():
        holder, _, scope = key.partition(WITHIN)
        lost.setdefault(holder, {})[scope] = stamp
    chunks = table.chunks if table else []
    for holder in lost:
        files = ((c.path, stamp) for c in chunks for h, stamp, _ in c.copies if h == holder)
        lost[holder] = not_back(lost[holder], files)
    return _keyed(lost)


def wholly(barred: Iterable[str]) -> set[str]:
    """The workers that have a bar on all their folders."""
    return {key for key in barred if WITHIN not in key}


def begun(purge: Purge, last: Purge | None, source: str, forgotten: Set[str]) -> Purge:
    """With its bars. They hold for any folder if the erased files may have lain elsewhere."""
    barred = last.barred if last else {}
    if not source.startswith(ON_WORKERS) or (last and barred and last.source != source):
        source = ON_WORKERS
    return replace(purge, barred=barred | dict.fromkeys(forgotten, purge.began), source=source)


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
        new = {file.path for file in seen[holder].files}
        if past.table:
            new = set(differences(past.table, holder, seen[holder]).new)
        older = _older(holder, seen[holder], new, past.barred, past.table)
        found[holder] = {f.path for f in older if (f.path, f.size) not in others}
    return found


def later(
    table: Table,
    places: Places,
    seen: Mapping[str, Seen],
    changes: Mapping[str, Differences],
    dropped: Collection[str],
) -> dict[str, set[str]]:
    """By holder, the new paths that a refresh leaves out. It forgets the holders `dropped`.

    A copy of a chunk that stays is let in, since it joins that chunk only if it is the same.
    """
    if not (barred := seen.keys() & _holders(places.barred)):
        return {}
    lost = {(holder, path) for holder, found in changes.items() for path in found.lost}

    def may_join(file: Listed) -> bool:
        chunk = table.by_path.get(file.path)
        holders = chunk.holders if chunk and chunk.size == file.size else ()
        return any(h not in dropped and (h, file.path) not in lost for h in holders)

    older = {h: _older(h, seen[h], set(changes[h].new), places.barred, table) for h in barred}
    return {h: {f.path for f in files if not may_join(f)} for h, files in older.items()}


def _older(
    holder: str, seen: Seen, paths: Set[str], barred: Mapping[str, float], table: Table | None
) -> list[Listed]:
    """A file that moves with its folder keeps its stamp, and is known by that and its inode."""
    files = _bars(holder, seen, barred)
    older = [f for f, purged in files if purged and f.path in paths and f.stamp < purged * 1e9]
    held = {copy for chunk in (table.chunks if table and older else ()) for copy in chunk.copies}
    return [f for f in older if not (f.inode and (holder, f.stamp, f.inode) in held)]


def _bars(holder: str, seen: Seen, barred: Mapping[str, float]) -> list[tuple[Listed, float]]:
    """Each file with the time of its latest bar, or 0."""

    @cache
    def latest(folder: str) -> float:
        return max(barred.get(key, 0.0) for key in {holder, *_keys(holder, scopes_of({folder}))})

    return [(file, latest(folder_of(file.path))) for file in seen.files]


def _keys(holder: str, scopes: Iterable[str]) -> set[str]:
    return {holder + WITHIN + scope for scope in scopes}


def _keyed(lost: Mapping[str, Mapping[str, int]]) -> dict[str, int]:
    return {h + WITHIN + scope: stamp for h in lost for scope, stamp in lost[h].items()}


def _holders(keys: Iterable[str]) -> set[str]:
    return {key.partition(WITHIN)[0] for key in keys}
