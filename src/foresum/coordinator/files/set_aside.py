"""The files that an operator has told a table to do without, though they stay in its source.

Each copy is known by its stamp, and is taken out of every listing for as long as it keeps that. So
a file that is put right counts again by itself.
"""

from collections import defaultdict
from collections.abc import Mapping
from fnmatch import fnmatchcase

from msgspec.structs import replace

from foresum.coordinator.files.listings import Looker
from foresum.coordinator.files.remedies import in_brief
from foresum.model.catalog.entry import SourceState
from foresum.model.errors import TableError
from foresum.model.messages.api import Waiver
from foresum.model.table import POOL, Table
from foresum.tables.sources.watching import Seen


class Unmatched(TableError):
    """Nothing can be set aside. It is no problem of the table's."""


async def as_waived(
    looker: Looker, source: str, table: Table, places: SourceState, waiver: Waiver
) -> SourceState:
    """With the files that it sets aside, and without those that it accepts."""
    aside, pending = defaultdict[str, dict[str, int]](dict), dict(places.pending)
    for holder, stamps in places.aside.items():
        if back := {path for path in stamps if fnmatchcase(path, waiver.accept)}:
            pending[holder] = sorted(back.union(pending.get(holder, ())))
        aside[holder] = {path: stamp for path, stamp in stamps.items() if path not in back}
    if waiver.set_aside:
        seen = (await looker.look_thoroughly(source, places)).seen
        if any(each.declared for each in seen.values()):
            raise Unmatched(f"the log of {table.name} says which files count: remove it there")
        matching = [chunk for chunk in table.chunks if fnmatchcase(chunk.path, waiver.set_aside)]
        if bare := [c.path for c in matching if all(h == POOL for h, _, _ in c.copies)]:
            raise Unmatched(f"only replicas are left of {in_brief(bare)}, so pass remove for that")
        copies = [(h, c.path, stamp) for c in matching for h, stamp, _ in c.copies if h != POOL]
        copies += [(h, file.path, file.stamp) for h in seen for file in seen[h].files]
        for holder, path, stamp in copies:
            if fnmatchcase(path, waiver.set_aside):
                aside[holder][path] = stamp
        if not any(fnmatchcase(path, waiver.set_aside) for own in aside.values() for path in own):
            raise Unmatched(f"{waiver.set_aside} matches no file of {table.name}")
    return replace(places, aside={h: own for h, own in aside.items() if own}, pending=pending)


def still(places: SourceState, seen: Mapping[str, Seen]) -> dict[str, dict[str, int]]:
    """As `SourceState.aside`, without the copies that have changed or gone."""
    own = {
        holder: {path: stamps[path] for path in seen[holder].aside} if holder in seen else stamps
        for holder, stamps in places.aside.items()
    }
    return {holder: stamps for holder, stamps in own.items() if stamps}


def paths_in(places: SourceState) -> set[str]:
    return {path for stamps in places.aside.values() for path in stamps}


def told(places: SourceState) -> tuple[int, str]:
    """As `Entry.aside`."""
    return len(paths := paths_in(places)), in_brief(paths)
