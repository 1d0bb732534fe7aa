"""Keeps a disk that is not mounted from passing for deleted files. See `tables.mounts`."""

import asyncio
import posixpath
from collections.abc import Iterable, Mapping
from contextlib import suppress

from foresum.coordinator.catalog.asking import CALL_SECONDS, ask_each
from foresum.coordinator.catalog.looking import Looker, Looks
from foresum.coordinator.workers import Worker, Workers
from foresum.model.entry import Places
from foresum.model.errors import Error, TableError
from foresum.model.table import Table
from foresum.tables import SHARED, Listed, s3
from foresum.tables.mounts import BARE, CheckFolders, Folders, with_parents
from foresum.tables.watching import Seen

WITNESS_SECONDS, DROP_SECONDS = 2.0, 5.0
Lost = dict[str, dict[str, int]]
"""As `Places.unmounted`."""


async def refuse_unmounted(looker: Looker, source: str, looks: Looks) -> None:
    """For a first listing of shared storage, whose worker may lack a mount that others have."""
    if not (bare := looks.seen[SHARED].bare if SHARED in looks.seen else []):
        return
    filled: dict[str, str] = {}

    async def ask(name: str, worker: Worker) -> None:
        with suppress(Error):
            order = CheckFolders([], [], {}, bare=bare)
            reply = await worker.link.call(order, Folders, WITNESS_SECONDS)
            filled.update(dict.fromkeys(reply.filled, name))

    await asyncio.gather(*(ask(name, worker) for name, worker in looker.workers.live.items()))
    lister, order = looks.by[SHARED], CheckFolders([], [], {}, bare=list(filled))
    (own,) = await ask_each(looker.workers, [(order, [lister], CALL_SECONDS)], Folders)
    for folder in filled.keys() - set(own.filled):
        raise TableError(
            f"{folder} has files on {filled[folder]}, but is empty on {lister}, as if its disk "
            f"were not mounted there. Every worker must see all of {source}"
        )


async def check_folders(
    workers: Workers,
    source: str,
    looks: Looks,
    listings: Mapping[str, list[Listed]],
    held: Mapping[str, list[Listed]],
    places: Places,
) -> dict[str, Folders]:
    """Each is asked of the worker that listed them."""
    if s3.is_url(source):
        return {}
    orders = []
    for holder, files in listings.items():
        now, before = (
            {_folder(f): f.path for f in some if not f.logged}
            for some in (files, held.get(holder, []))
        )
        emptied = sorted(before.keys() - now.keys() - set(looks.seen[holder].deleted))
        witnesses = now | {folder: before[folder] for folder in emptied}
        order = CheckFolders(sorted(now), emptied, places.folders.get(holder, {}), witnesses)
        orders.append((order, [looks.by[holder]], CALL_SECONDS))
    return dict(zip(listings, await ask_each(workers, orders, Folders), strict=True))


async def note_folders(
    workers: Workers, source: str, looks: Looks, places: Places
) -> dict[str, Folders]:
    """Where files were only added, only their new folders need be looked at."""
    noted, seen = places.folders, looks.seen
    news = {h: [f for f in r.files if _folder(f) not in noted.get(h, ())] for h, r in seen.items()}
    news = {holder: files for holder, files in news.items() if files}
    found = await check_folders(workers, source, looks, news, {}, places)
    return {
        h: Folders(noted.get(h, {}) | reply.identities, {}, mounted=reply.mounted)
        for h, reply in found.items()
    }


def keep_unmounted(
    listings: dict[str, list[Listed]],
    held: Mapping[str, list[Listed]],
    folders: Mapping[str, Folders],
    table: Table,
) -> list[str]:
    """List again its files that are under an empty mount point and nowhere else. Says which."""
    seen, problems = {file.path for files in listings.values() for file in files}, set()
    for holder, reply in folders.items():
        for file in held[holder] if reply.unmounted else ():
            is_unseen = file.path in table.by_path and file.path not in seen
            if is_unseen and (mount := reply.unmounted.get(_folder(file))):
                listings[holder].append(file)
                problems.add(
                    f"{mount}{f' on {holder}' if holder else ''} is empty, as if its disk were not "
                    "mounted (if its files are gone for good, refresh with forget_absent)"
                )
    return sorted(problems)


async def check_replaced(
    workers: Workers, looks: Looks, held: Mapping[str, list[Listed]], places: Places
) -> dict[str, Folders]:
    """The folders of a table that is being replaced, which the new source need not cover."""
    holders, orders = list(held.keys() & looks.seen.keys()), []
    for holder in holders:
        order = CheckFolders([], sorted(_folders(held[holder])), places.folders.get(holder, {}))
        orders.append((order, [looks.by[holder]], CALL_SECONDS))
    return dict(zip(holders, await ask_each(workers, orders, Folders), strict=True))


async def check_dropped(workers: Workers, held: Mapping[str, list[Listed]], places: Places) -> Lost:
    """With the disks that have gone since the table's last survey. No worker holds it up."""
    folders: dict[str, Folders] = {}

    async def ask(holder: str, worker: Worker) -> None:
        order = CheckFolders([], sorted(_folders(held[holder])), places.folders.get(holder, {}))
        with suppress(Error):
            folders[holder] = await worker.link.call(order, Folders, DROP_SECONDS)

    await asyncio.gather(*(ask(h, worker) for h, worker in workers.live.items() if h in held))
    return still_unmounted(places, folders, held, {})


def still_unmounted(
    places: Places,
    folders: Mapping[str, Folders],
    held: Mapping[str, list[Listed]],
    seen: Mapping[str, Seen],
) -> Lost:
    """The table may have let go of their files, which a purge must then keep from returning."""
    left = {holder: dict(lost) for holder, lost in places.unmounted.items()}
    for holder in folders.keys() - {SHARED}:
        reply = folders[holder]
        lost = _newest_lost(reply, held.get(holder, [])) | left.get(holder, {})
        back = tuple(tree for mount in reply.mounted if (tree := f"{mount}/") in lost)
        left[holder] = {s: stamp for s, stamp in lost.items() if not f"{s}/".startswith(back)}
    for holder in left.keys() & seen.keys():
        noted = folders[holder].identities if holder in folders else places.folders.get(holder, {})
        bare = tuple(f"{key.removesuffix(BARE)}/" for key in noted if key.endswith(BARE))
        files = ((f.path, f.stamp) for f in seen[holder].files if not f.path.startswith(bare))
        left[holder] = not_back(left[holder], files)
    return {holder: lost for holder, lost in left.items() if lost}


def not_back(lost: Mapping[str, int], files: Iterable[tuple[str, int]]) -> dict[str, int]:
    """`files` are paths and stamps. One newer than all that were lost may be on the bare folder."""
    oldest: dict[str, int] = {}
    for path, stamp in files if lost else ():
        folder = folder_of(path)
        oldest[folder] = min(stamp, oldest.get(folder, stamp))
    back = {s for f, stamp in oldest.items() for s in scopes_of({f}) if stamp <= lost.get(s, -1)}
    return {scope: stamp for scope, stamp in lost.items() if scope not in back}


def _newest_lost(reply: Folders, held: Iterable[Listed]) -> dict[str, int]:
    lost: dict[str, int] = {}
    for file in held if reply.unmounted or reply.bared else ():
        scopes = [f"{mount}/" for mount in reply.bared if file.path.startswith(f"{mount}/")]
        if mount := reply.unmounted.get(_folder(file)):
            scopes += [_folder(file), f"{mount}/"]
        lost |= {scope: max(file.stamp, lost.get(scope, 0)) for scope in scopes}
    return lost


def scopes_of(folders: set[str]) -> set[str]:
    """Those that cover these folders' files. A scope that ends in a slash is a whole tree."""
    return folders | {f"{above}/" for above in with_parents(folders)}


def folder_of(path: str) -> str:
    return posixpath.dirname(path) or "."


def _folder(file: Listed) -> str:
    return folder_of(file.path)


def _folders(files: Iterable[Listed]) -> set[str]:
    return set(map(_folder, files))
