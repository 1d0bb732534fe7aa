"""Sorts the files that a listing lacks into the deleted and the lost. See `tables.sources.mounts`.

A lost copy is struck off its chunk if another is left. The last one stays in the table, so jobs
that need it fail and all others are stale, until it is put back or an operator gives it up.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping, Set
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.files.listings import Differences, Looks, copy_of
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Places
from foresum.model.table import Table
from foresum.tables import Listed, replicas
from foresum.tables.sources.mounts import CheckFolders, FindFilled, Folders, folder_of
from foresum.tables.sources.rewinding import FindRewound
from foresum.tables.stores import s3

Listings = dict[str, list[Listed]]
Lost = dict[str, dict[str, str]]
"""As `Places.lost`."""


class Checked(NamedTuple):
    folders: dict[str, dict[str, int]]
    """As `Places.folders`, for the holders that were asked."""
    lost: Lost
    missed: Lost
    """The files whose folder was away only while it was listed."""
    remade: Lost = {}  # noqa: RUF012
    """The lost ones whose folder alone has given way to an empty one, as a user may have meant."""


async def note_folders(
    workers: Workers, looks: Looks, noted: Mapping[str, dict[str, int]]
) -> Checked:
    """Where files were only added, only their new folders need be looked at."""
    orders = {}
    for holder, seen in looks.seen.items():
        known = noted.get(holder, {})
        if new := {f: path for f, path in _folders(seen.files).items() if f not in known}:
            orders[holder] = CheckFolders(new, tenancy=tenancy_of(workers, holder))
    asks = [(order, [looks.by[holder]], CALL_SECONDS) for holder, order in orders.items()]
    replies = zip(orders, await ask_each(workers, asks, Folders), strict=True)
    return Checked({h: noted.get(h, {}) | reply.identities for h, reply in replies}, {}, {})


async def check_folders(
    workers: Workers, looks: Looks, held: Listings, now: Listings, places: Places
) -> Checked:
    """Asks the worker that made each listing why it lacks some of the files that were `held`."""
    found = Checked({}, {}, {}, {})

    def missing_from(holder: str) -> tuple[dict[str, str], list[Listed]]:
        """The folders that hold files, and what is missing from those that keep none as it was.

        A file that has moved with its folder is not missing.
        """
        files, before = {file.path: file for file in now[holder]}, held.get(holder, [])
        sound = {folder_of(f.path) for f in before if files.get(f.path) == f}
        sound.update(looks.seen[holder].deleted)
        missing = [f for f in before if f.path not in files and folder_of(f.path) not in sound]
        moved = {(f.size, f.stamp, f.inode) for f in files.values()} if missing else ()
        missing = [f for f in missing if (f.size, f.stamp, f.inode) not in moved]
        return _folders(now[holder]), missing

    async def check(holder: str, holding: dict[str, str], missing: list[Listed]) -> None:
        emptied, lister = _folders(missing), [looks.by[holder]]
        noted, tenancy = places.folders.get(holder, {}), tenancy_of(workers, holder)
        order = CheckFolders(holding, sorted(emptied), noted, tenancy)
        (reply,) = await ask_each(workers, [(order, lister, CALL_SECONDS)], Folders)
        sought = [path for folder, path in emptied.items() if folder not in holding]
        asks = [(FindFilled(sought), lister, CALL_SECONDS)] if sought else []
        back = {folder_of(p) for paths in await ask_each(workers, asks, list[str]) for p in paths}
        folders = {file.path: folder_of(file.path) for file in missing}
        found.folders[holder] = noted | reply.identities if back else reply.identities
        found.lost[holder] = {p: reply.lost[f] for p, f in folders.items() if f in reply.lost}
        remade = set(reply.remade)
        found.remade[holder] = {path: "." for path, folder in folders.items() if folder in remade}
        found.missed[holder] = {path: folder for path, folder in folders.items() if folder in back}

    facts = await asyncio.to_thread(lambda: {holder: missing_from(holder) for holder in looks.seen})
    await asyncio.gather(*(check(holder, *facts[holder]) for holder in facts))
    return found


def restarted(workers: Workers, table: Table, places: Places, looks: Looks) -> list[str]:
    """The workers that were seen, and are not the processes that were last gone through."""
    names = looks.seen.keys() & workers.live.keys() if table.is_local else ()
    tenancies = {name: workers.live[name].hello.tenancy for name in names}
    return [n for n, own in tenancies.items() if own and own.process != places.examined.get(n)]


async def rewound(workers: Workers, table: Table, places: Places, looks: Looks) -> Lost:
    """The files that are missing or older on workers that have come back with their old disks."""
    orders = {}
    for name in restarted(workers, table, places, looks):
        seen = looks.seen[name]
        now = {file.path: file.stamp for file in seen.files}
        paths = table.by_path if seen.is_whole else [*seen.gone, *now]
        held = filter(None, (copy_of(table, name, path) for path in paths))
        if stamps := {f.path: f.stamp for f in held if now.get(f.path, 0) < f.stamp}:
            orders[name] = FindRewound(stamps, places.folders.get(name, {}))
    asks = [(order, [name], CALL_SECONDS) for name, order in orders.items()]
    replies = zip(orders, await ask_each(workers, asks, list[str]), strict=True)
    return {name: dict.fromkeys(paths, ".") for name, paths in replies}


def joined(*losses: Lost) -> Lost:
    holders = {holder for lost in losses for holder, paths in lost.items() if paths}
    return {h: {p: top for lost in losses for p, top in lost.get(h, {}).items()} for h in holders}


def sort_out(
    table: Table,
    changes: Mapping[str, Differences],
    lost: Lost,
    removed: Set[str],
    live: Collection[str],
) -> tuple[Table, Lost]:
    """The table without the copies that it can do without, and the lost ones that it must keep.

    Replicas keep a file whose originals are lost or absent. But once it is `removed`, or deleted or
    written anew wherever it can be seen, the absent originals no longer hold it in the table.
    A copy on another worker is taken for a new one only if the file had been left to its replicas.
    """
    gone, rewriters = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
    for holder, found in changes.items():
        for path in found.gone:
            gone[path].add(holder)
        for path in found.changed:
            rewriters[path].add(holder)
    for holder in lost.keys() - changes.keys():
        for path in lost[holder].keys() & table.by_path.keys():
            gone[path].add(holder)
    arrived = {path for found in changes.values() for path in found.changed + found.new}
    struck, kept = {}, defaultdict[str, dict[str, str]](dict)
    for path in table.by_path.keys() & {*gone, *arrived, *removed}:
        chunk, holders = table.by_path[path], gone[path]
        others, losers = (
            set(chunk.holders) - holders,
            {h for h in holders if path in lost.get(h, ())},
        )
        is_touched = bool(holders != losers or rewriters[path])
        is_touched |= bool(chunk.replicas) and (path in arrived or path in removed)
        originals = others.difference(chunk.replicas, rewriters[path])
        if is_touched and chunk.holders and originals.isdisjoint(live):
            struck[chunk.id] = replicas.with_holders(chunk, originals | losers)
        elif others and losers:
            chunk = replicas.with_piece(table.name, chunk)
            struck[chunk.id] = replicas.with_holders(chunk, holders)
        elif path not in arrived:
            for holder in losers:
                kept[holder][path] = lost[holder][path]
    return replicas.with_chunks(table, struck), dict(kept)


def with_absent(before: Table, after: Table, paths: Set[str], present: Set[str]) -> Table:
    """A file that a survey has left to its replicas keeps its absent originals after all.

    Whatever came to its path was not taken, and only their workers can tell of its deletion.
    """
    changed = {}
    for path in paths & before.by_path.keys() & after.by_path.keys():
        old, new = before.by_path[path], after.by_path[path]
        if old.id == new.id and old.stamps and new.replicas and not new.stamps:
            old = replace(new, holders=old.holders, stamps=old.stamps, inodes=old.inodes)
            changed[new.id] = replicas.with_holders(old, {*present, *old.replicas})
            changed[new.id] = replicas.with_holders(changed[new.id], (), new.replicas)
    return replicas.with_chunks(after, changed)


def _folders(files: list[Listed]) -> dict[str, str]:
    """Each with one of its files. A log or a bucket says for itself which files are deleted."""
    return {folder_of(f.path): f.path for f in files if not (f.logged or s3.is_url(f.path))}


def tenancy_of(workers: Workers, holder: str) -> str:
    worker = workers.live.get(holder)
    return worker.hello.tenancy.folder if worker and worker.hello.tenancy else ""
