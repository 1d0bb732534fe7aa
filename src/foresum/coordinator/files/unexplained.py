"""Keeps a replicated file where nothing tells whether a user has ended it. The table is then stale.

| What was seen | It was ended, or else |
| --- | --- |
| Its folder has given way to an empty one | It is to be put back, as a disk would be |
| A forgotten worker, or a lost disk, is back without files | It was cleared for a new start |
| A restarted worker lacks just its newest files, on a disk apart | That disk is a snapshot |
| A file came to the path of one that has only replicas, and went | That copy was given up |

A doubt ends when the file is put back or removed, or when an operator forgets what is absent.
There is none if its rows have come in other files: see `compacting`.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.files.listings import Differences, Looks, copy_of
from foresum.coordinator.files.losses import (
    Checked,
    Lost,
    joined,
    note_folders,
    tenancy_of,
)
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import GivenUp, Places
from foresum.model.table import Chunk, Table
from foresum.tables import Listed, replicas
from foresum.tables.erased import Identify
from foresum.tables.sources.listing import as_listed
from foresum.tables.sources.mounts import (
    TOP,
    CheckFolders,
    FindFilled,
    Folders,
    folder_of,
    notes_on,
)
from foresum.tables.sources.rewinding import FindApart
from foresum.tables.sources.watching import Seen
from foresum.tables.stores.storage import GROWN


async def returned(workers: Workers, table: Table, places: Places, looks: Looks) -> list[str]:
    """The forgotten workers that are back, and those that have folders of a lost disk again."""
    records = {name: places.given_up[name] for name in places.given_up.keys() & looks.seen.keys()}
    disks = looks._replace(
        seen={name: looks.seen[name] for name in records if records[name].is_disk}
    )
    now = (await note_folders(workers, disks, places.folders)).folders

    def is_back(name: str) -> bool:
        """A folder that never went shows nothing, and nor does the disk's own top folder."""
        new = now.get(name, {}).items() - places.folders.get(name, {}).items()
        same = dict(new & records[name].folders.items())
        return any(key + TOP not in records[name].folders for key in same)

    back = [name for name, record in records.items() if not record.is_disk or is_back(name)]
    return back + await back_empty(workers, table, places, disks.seen.keys() - back)


async def back_empty(
    workers: Workers, table: Table, places: Places, names: Collection[str]
) -> list[str]:
    """Those of these workers whose lost disks are back with none of the files, which no listing
    shows. With any of them, the next listing will."""

    def paths_on(name: str) -> list[str]:
        return [table.by_id[id].path for id in places.given_up[name].originals if id in table.by_id]

    async def is_back(name: str) -> bool:
        paths, noted = await asyncio.to_thread(paths_on, name), places.given_up[name].folders
        folders = await asyncio.to_thread(lambda: sorted(set(map(folder_of, paths))))
        order = CheckFolders({}, folders, noted, tenancy_of(workers, name))
        (reply,) = await ask_each(workers, [(order, [name], CALL_SECONDS)], Folders)
        if not reply.found:
            return False
        (there,) = await ask_each(workers, [(FindFilled(paths), [name], CALL_SECONDS)], list[str])
        return not there

    records = places.given_up.items() if table.is_local else ()  # a shared file has no replicas
    losers = [name for name, each in records if each.is_disk and name in names]
    found = await asyncio.gather(*map(is_back, losers))
    return [name for name, is_so in zip(losers, found, strict=True) if is_so]


def with_returned(
    table: Table, places: Places, looks: Looks, names: list[str]
) -> tuple[Table, Places, Looks, Lost]:
    """Names again the originals that these have come back without, so that they are judged as any
    others. Also gives those that are in doubt."""
    doubted = Lost()
    for holder in names:
        then, files = places.given_up[holder], looks.seen[holder].files
        paths, inodes = {f.path for f in files}, {(f.size, f.inode) for f in files if f.inode}
        had = [(table.by_id[id], *copy) for id, copy in then.originals.items() if id in table.by_id]
        missing = {
            c.id: replace(c, holders=(holder, *keepers), stamps=(stamp,), inodes=(inode,))
            for c, stamp, inode in had
            if not c.stamps and c.path not in paths
            if (keepers := [name for name in c.replicas if name != holder])
        }
        if not any(c.path in paths or (c.size, inode) in inodes for c, _, inode in had):
            doubted[holder] = {chunk.path: "." for chunk in missing.values()}
        table = replicas.with_chunks(table, missing)
        gone = sorted({*looks.seen[holder].gone, *(chunk.path for chunk in missing.values())})
        looks = looks._replace(seen=looks.seen | {holder: replace(looks.seen[holder], gone=gone)})
        rest = {name: each for name, each in places.given_up.items() if name != holder}
        folders = places.folders | {holder: places.folders.get(holder, {}) | then.folders}
        examined = {name: id for name, id in places.examined.items() if name != holder}
        places = replace(places, given_up=rest, folders=folders, examined=examined)
    return table, places, looks, doubted


def given_up(
    before: Table, after: Table, places: Places, forgotten: Collection[str], lost: Lost
) -> dict[str, GivenUp]:
    """As `Places.given_up` is to be, with these workers forgotten and these files lost."""
    found = {n: GivenUp(places.folders.get(n, {}), {}, n in lost) for n in {*forgotten, *lost}}
    for chunk in before.chunks if found else ():
        for holder, stamp, inode in chunk.copies:
            if holder in forgotten or chunk.path in lost.get(holder, ()):
                found[holder].originals[chunk.id] = stamp, inode
    kept = {}
    for name, each in *places.given_up.items(), *found.items():
        held = ((after.by_id[id], copy) for id, copy in each.originals.items() if id in after.by_id)
        if struck := {c.id: copy for c, copy in held if name not in c.holders[: len(c.stamps)]}:
            kept[name] = replace(each, originals=struck)
    return kept


def with_disks_given_up(
    before: Table, after: Table, places: Places, checked: Checked, lost: Lost
) -> Places:
    """Of a pinned table. Its lost files that have no other copy still need their folders' notes."""
    folders = dict(places.folders)
    for holder in lost:
        folders[holder] = dict(checked.folders.get(holder, {}))
        for chunk in (chunk for chunk in after.chunks if holder in as_listed(chunk)):
            folders[holder] |= notes_on(chunk.path, places.folders.get(holder, {}))
    return replace(places, folders=folders, given_up=given_up(before, after, places, (), lost))


def with_their_disks(checked: Checked, rewound: Lost) -> Lost:
    """The lost files whose very disk may yet come back."""
    others = joined(checked.remade, rewound)
    lost = checked.lost.items()
    return joined({h: {p: "." for p in paths if p not in others.get(h, ())} for h, paths in lost})


async def newest_missing(
    workers: Workers,
    table: Table,
    looks: Looks,
    changes: Mapping[str, Differences],
    restarted: Collection[str],
) -> Lost:
    """A worker's record of its listings does not go back with any disk but its own."""

    def find(holder: str) -> list[Listed]:
        ended = set(changes[holder].lost)
        held = [(c, copy) for c in table.chunks if (copy := as_listed(c).get(holder))]
        newest = max((f.stamp for _, f in held if f.path not in ended), default=0)
        paths = {f.path for f in looks.seen[holder].files}
        return [f for c, f in held if c.replicas and f.stamp > newest and f.path not in paths]

    async def on(holder: str) -> dict[str, str]:
        if not (files := {f.path: f for f in await asyncio.to_thread(find, holder)}):
            return {}
        order = FindApart(list(files), [f.stamp for f in files.values()])
        (paths,) = await ask_each(workers, [(order, [holder], CALL_SECONDS)], list[str])
        missing = [files[path] for path in paths]
        moved = await _renamed(workers, table, holder, looks.seen[holder], missing)
        return {path: "." for path in paths if path not in moved}

    names = [name for name in restarted if looks.seen[name].is_whole and changes[name].gone]
    return dict(zip(names, await asyncio.gather(*map(on, names)), strict=True))


async def _renamed(
    workers: Workers, table: Table, holder: str, seen: Seen, missing: list[Listed]
) -> set[str]:
    """An old disk gives the same inodes to new files, so only their bytes can tell."""
    old = {(f.size, f.inode): table.by_path[f.path] for f in missing if f.inode}
    alike = {f.path: old[f.size, f.inode] for f in seen.files if (f.size, f.inode) in old}
    asks = [(Identify([path]), [holder], replicas.copying_seconds(c)) for path, c in alike.items()]
    return {
        was.path
        for now in chain(*await ask_each(workers, asks, list[Chunk]))
        if (was := alike[now.path]).fingerprint == now.fingerprint
        or was.fingerprint.endswith(GROWN)
        if was.content in ("", now.content)
    }


def passed_by(table: Table, places: Places, looks: Looks) -> Lost:
    """The replicated files at whose paths a worker has had another, which no survey could judge.

    One that was refused has been judged, if it was then deleted just as it was.
    """
    found = Lost()
    for holder, seen in looks.seen.items():
        refused = set(places.pending.get(holder, ())).difference(places.unread, places.proving)
        paths = table.by_path.keys() & seen.left.keys() - refused.difference(seen.touched)
        unseen = (path for path in paths if not copy_of(table, holder, path))
        found[holder] = {path: "." for path in unseen if table.by_path[path].replicas}
    return found


def heard(seen: Mapping[str, Seen]) -> dict[str, int]:
    """As `Places.heard`, of those that told of anything."""
    return {holder: max(reply.left.values()) for holder, reply in seen.items() if reply.left}


def with_doubts(
    places: Places, before: Table, after: Table, doubted: Lost, live: Collection[str]
) -> Places:
    new = {before.by_path[path].id: holder for holder in doubted for path in doubted[holder]}
    return replace(
        places,
        doubted={
            id: holder
            for id, holder in (places.doubted | new).items()
            if (chunk := after.by_id.get(id)) and (chunk.replicas or id not in new)
            if not any(name in live for name, _, _ in chunk.copies)
        },
    )


def by_holder(places: Places, table: Table) -> dict[str, list[str]]:
    paths = defaultdict(list)
    for id, holder in places.doubted.items():
        paths[holder].append(table.by_id[id].path)
    return paths
