"""The files that an operator has told a table to do without, though they stay in its source.

Each copy is known by its stamp, and is taken out of every listing for as long as it keeps that. So
a file that is put right counts again by itself. One that had counted is known by its bytes too, and
keeps its replicas. `lifecycle` says when either record ends.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from foresum.coordinator.files.listings import Looker
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.tombstones import has_same_bytes
from foresum.model.catalog.entry import SourceState
from foresum.model.errors import TableError
from foresum.model.messages.api import Waiver
from foresum.model.table import POOL, Table
from foresum.tables.sources.listing import matches
from foresum.tables.sources.watching import Seen


class Unmatched(TableError):
    """Nothing can be set aside. It is no problem of the table's."""


async def as_waived(
    looker: Looker, source: str, table: Table, places: SourceState, waiver: Waiver
) -> SourceState:
    """With the copies that it sets aside, and without those that it accepts.

    A file that had counted stays on record until it counts again.
    """
    aside, pending = defaultdict[str, dict[str, int]](dict), dict(places.pending)
    for holder, stamps in places.aside.items():
        back = {path for path in stamps if matches(path, waiver.accept)}
        if due := back if holder in looker.holders(source) else back - places.aside_files.keys():
            pending[holder] = sorted(due.union(pending.get(holder, ())))
        aside[holder] = {path: stamp for path, stamp in stamps.items() if path not in back}
    if waiver.set_aside:
        seen = (await looker.look_thoroughly(source, places)).seen
        if any(each.declared for each in seen.values()):
            raise Unmatched(f"the log of {table.name} says which files count: remove it there")
        matching = [chunk for chunk in table.chunks if matches(chunk.path, waiver.set_aside)]
        if bare := [c.path for c in matching if all(h == POOL for h, _, _ in c.copies)]:
            raise Unmatched(f"only replicas are left of {in_brief(bare)}, so pass remove for that")
        copies = [(h, c.path, stamp) for c in matching for h, stamp, _ in c.copies if h != POOL]
        copies += [(h, file.path, file.stamp) for h in seen for file in seen[h].files]
        for holder, path, stamp in copies:
            if matches(path, waiver.set_aside):
                aside[holder][path] = stamp
        if not any(matches(path, waiver.set_aside) for own in aside.values() for path in own):
            raise Unmatched(f"{waiver.set_aside} matches no file of {table.name}")
    return replace(places, aside={h: own for h, own in aside.items() if own}, pending=pending)


def inherited(places: SourceState, stays: Callable[[str], bool]) -> SourceState:
    """For a table that replaces this one. It cannot tell why a copy is missing."""
    aside = {h: {p: at for p, at in own.items() if stays(p)} for h, own in places.aside.items()}
    return SourceState(
        aside={holder: stamps for holder, stamps in aside.items() if stamps},
        aside_missed={holder: sorted(stamps) for holder, stamps in aside.items() if stamps},
        aside_files={path: chunk for path, chunk in places.aside_files.items() if stays(path)},
    )


def missing(places: SourceState, seen: Mapping[str, Seen]) -> dict[str, set[str]]:
    """By holder, the paths of the copies that it no longer lists as they were."""
    return {holder: places.aside.get(holder, {}).keys() - seen[holder].aside for holder in seen}


def without_counted(places: SourceState, table: Table) -> SourceState:
    """Without the files that count again, whose copies are then no longer hidden either."""
    old = places.aside_files
    if not (counted := old.keys() & table.by_path.keys()):
        return places
    back = {path for path in counted if has_same_bytes(old[path], table.by_path[path])}
    aside = {h: {p: own[p] for p in own.keys() - back} for h, own in places.aside.items()}
    return replace(
        places,
        aside={holder: stamps for holder, stamps in aside.items() if stamps},
        aside_files={path: chunk for path, chunk in old.items() if path not in counted},
    )


def pieces_in(places: SourceState, accept: str = "") -> set[str]:
    """The ids of the replicas that are kept, but for those of files that are being accepted."""
    return {chunk.piece for path, chunk in places.aside_files.items() if not matches(path, accept)}


def paths_in(places: SourceState) -> set[str]:
    return {*places.aside_files, *(path for stamps in places.aside.values() for path in stamps)}


def told(places: SourceState) -> tuple[int, str]:
    """As `Entry.aside`."""
    return len(paths := paths_in(places)), in_brief(paths)
