"""Finds which of the files that a listing lacks went with a disk. See `tables.sources.mounts`."""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

from foresum.coordinator.files.listings import Listings, Looks
from foresum.coordinator.files.remedies import Lost
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import SourceState
from foresum.tables import SHARED, Listed
from foresum.tables.sources.mounts import CheckFolders, FindFilled, Folders, folder_of
from foresum.tables.stores import s3


class Checked(NamedTuple):
    folders: dict[str, dict[str, int]]
    """As `SourceState.folders`, for the holders that were asked."""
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
    workers: Workers, looks: Looks, held: Listings, now: Listings, places: SourceState
) -> Checked:
    """Asks the worker that made each listing why it lacks some of the files that were `held`."""
    found = Checked({}, {}, {}, {})

    def missing_from(holder: str) -> tuple[dict[str, str], list[Listed]]:
        """The folders that hold files, and what is missing from those that keep none as it was.

        A file that has moved with its folder is not missing. On a worker's own disk, one that has
        another in its place is. One that is back from a lost disk is no sign of the disk that stood
        in for that.
        """
        files, before = {file.path: file for file in now[holder]}, held.get(holder, [])
        kept, lost = {f.path for f in before if files.get(f.path) == f}, places.lost.get(holder, {})
        sound = {*map(folder_of, kept.difference(lost)), *looks.seen[holder].deleted}
        back = set(map(folder_of, kept.intersection(lost)))
        missing = [f for f in before if folder_of(f.path) not in sound]
        missing = [f for f in missing if not (f.path in lost and folder_of(f.path) in back)]
        missing = [f for f in missing if holder != SHARED or f.path not in files]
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


def joined(*losses: Lost) -> Lost:
    holders = {holder for lost in losses for holder, paths in lost.items() if paths}
    return {h: {p: top for lost in losses for p, top in lost.get(h, {}).items()} for h in holders}


def _folders(files: list[Listed]) -> dict[str, str]:
    """Each with one of its files. A log or a bucket says for itself which files are deleted."""
    return {folder_of(f.path): f.path for f in files if not (f.logged or s3.is_url(f.path))}


def tenancy_of(workers: Workers, holder: str) -> str:
    worker = workers.live.get(holder)
    return worker.hello.tenancy.folder if worker and worker.hello.tenancy else ""
