"""Says what a draining worker would leave behind, if it stopped now."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from foresum.coordinator.files.follower import HOLDER_SECONDS
from foresum.coordinator.files.listings import differences
from foresum.coordinator.replicas.copy_counts import Pool, Short
from foresum.coordinator.tables.service import Catalog
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.table import Chunk
from foresum.tables.replicas import Label, Replica
from foresum.tables.safety import Safety

ASIDE_COPIES = 2
"""No table says how many copies a file that is set aside should have. It gets at least so many."""
QUIET_SECONDS = 10.0
"""A file that comes during a drain shows that a writer is at work. No proof covers its next, so
the drain waits for so long a lull."""


class Left(NamedTuple):
    """Names of files."""

    awaited: list[str]
    stuck: list[str]
    """No wait would help these."""
    written: tuple[str, ...] = ()
    """The sources whose writers may not have stopped."""


class Standing(NamedTuple):
    """What one round of the repair found."""

    began: float
    tables: list[Entry]
    left: dict[str, Left]
    is_recorded: bool
    """Whether the tables name all the replicas that it counted."""


def set_aside(aside: Mapping[str, list[Replica]], pool: Pool) -> list[Short]:
    """The files that leaving workers have set aside, and that would not be safe without those."""
    keepers, found = defaultdict[str, dict[str, Replica]](dict), []
    for name, replica in ((n, each) for n in aside for each in aside[n]):
        keepers[replica.id][name] = replica
    leaving = [name for name, site in pool.sites.items() if site.is_leaving]
    safety = Safety(pool.sites, SourceState(), None)
    for id in {replica.id for name in leaving for replica in aside.get(name, ())}:
        replica = max(keepers[id].values(), key=lambda each: (bool(each.label), each.size))
        label = replica.label or Label(id, "", replica.size, {}, 0)
        facts = label.path, label.fingerprint, label.size, tuple(keepers[id])
        copies = max(label.wanted, ASIDE_COPIES)
        chunk = Chunk(0, *facts, piece=id, wanted=copies, content=label.content)
        if safety.lack(chunk, sound := [n for n, r in keepers[id].items() if not r.is_rotten]):
            found.append(Short(chunk, sound, safety, SourceState(), replica))
    return found


def unsafe(short: Iterable[Short], pool: Pool, has_silent: bool) -> dict[str, Left]:
    """By leaving worker, its files that have no other copy, or fewer than the pool allows.

    If the pool `has_silent` workers besides its sites, those may yet take copies.
    """
    left = defaultdict[str, Left](lambda: Left([], []))
    leaving = {name for name, site in pool.sites.items() if site.is_leaving}
    for file in short if leaving else ():
        counted = file.safety.counted(file.sound)
        if names := leaving.intersection(file.extant):
            can_help = has_silent or any(file.can_take(name, counted) for name in pool.sites)
            for name in names if can_help or not counted else ():
                (left[name].awaited if can_help else left[name].stuck).append(file.chunk.path)
    return {name: left[name] for name in leaving}


async def untaken(catalog: Catalog, name: str, tables: Iterable[Entry], age: float) -> Left:
    """The files on that worker's disk now that these versions lack, and the deletions. Its drain
    has lasted for `age` seconds."""
    left, refresher = Left([], []), catalog.refresher
    for entry in (entry for entry in tables if not entry.is_announced):
        facts = entry.source, (places := await refresher.places(entry)), [name]
        looks = await refresher.looker.look(*facts, timeout=HOLDER_SECONDS, is_thorough=True)
        if (seen := looks.seen.get(name)) is None or seen.doubt:
            left.awaited.append(f"the files of {entry.source}, which cannot be listed")
            continue
        left.stuck.extend(f"{path} (set aside: accept it or delete it)" for path in seen.aside)
        found = differences(table := await refresher.table(entry), name, seen)
        ages = (seen.clock - at / 1e9 for c in table.chunks for h, at, _ in c.copies if h == name)
        if any(0 <= each < min(age, QUIET_SECONDS) for each in ages):
            left = left._replace(written=(*left.written, entry.source))
        deleted = [path for path in found.gone if path not in places.lost.get(name, ())]
        if paths := found.new + found.changed + [f"the deletion of {path}" for path in deleted]:
            (left.stuck if entry.pinned else left.awaited).extend(paths)
            catalog.following.hasten(entry.lineage, name)
    return left
