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
from foresum.tables.mounts import MOUNTED, CheckFolders, Folders, with_parents
from foresum.tables.watching import Seen

WITNESS_SECONDS = 2.0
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
        order = about(holder, folders_of(held[holder]), places)
        orders.append((order, [looks.by[holder]], CALL_SECONDS))
    return dict(zip(holders, await ask_each(workers, orders, Folders), strict=True))


def about(holder: str, folders: Iterable[str], places: Places) -> CheckFolders:
    """Asks which of these folders are lost, and which lost disks are back."""
    sought = _marked(places.unmounted.get(holder, {}))
    return CheckFolders([], sorted(folders), places.folders.get(holder, {}), sought=sought)


def still_unmounted(
    places: Places,
    folders: Mapping[str, Folders],
    held: Mapping[str, list[Listed]],
    seen: Mapping[str, Seen],
) -> Lost:
    """The table may have let go of their files, which a purge must then keep from returning."""
    left = {}
    for holder in (places.unmounted.keys() | folders.keys()) - {SHARED}:
        reply = folders.get(holder, Folders({}, {}))
        lost = _newest_lost(reply, held.get(holder, [])) | places.unmounted.get(holder, {})
        left[holder] = not_back(lost, seen[holder].files if holder in seen else [], reply.mounted)
    return {holder: lost for holder, lost in left.items() if lost}


def not_back(
    lost: Mapping[str, int], files: Iterable[Listed], mounted: Iterable[str]
) -> dict[str, int]:
    """A folder is back once it shows a file that is no newer than those which were lost.

    But a bare mount point may show older files, which its disk hid. So all under it stays lost
    until it is mounted, or shows the very newest of the lost files.
    """
    stamps = stamps_by_scope(files if lost else ())
    bare = {m for m in _marked(lost) if lost[m + MOUNTED] not in stamps.get(f"{m}/", ())}
    bare.difference_update(mounted)
    back = set(_marked(lost)) - bare

    def is_away(scope: str) -> bool:
        if not bare.isdisjoint(above := with_parents([scope])):
            return True
        return back.isdisjoint(above) and all(s > lost[scope] for s in stamps.get(scope, ()))

    return {scope: stamp for scope, stamp in lost.items() if is_away(scope)}


def after_purge(lost: Lost) -> Lost:
    """Only the real mount points. Bars stand for the rest, whose names may be the erased value."""
    disks = {
        holder: {s: stamp for s, stamp in scopes.items() if s.rstrip("/") + MOUNTED in scopes}
        for holder, scopes in lost.items()
    }
    return {holder: scopes for holder, scopes in disks.items() if scopes}


def trees_lost(mounts: Iterable[str], reply: Folders) -> list[str]:
    """The scopes of these lost folders, and the marks of those that were real mount points."""
    return [m + end for m in mounts for end in ("/", MOUNTED) if end == "/" or m in reply.bared]


def stamps_by_scope(files: Iterable[Listed]) -> dict[str, set[int]]:
    own: dict[str, set[int]] = {}
    for file in files:
        own.setdefault(_folder(file), set()).add(file.stamp)
    stamps: dict[str, set[int]] = {}
    for folder, some in own.items():
        for scope in scopes_of({folder}):
            stamps.setdefault(scope, set()).update(some)
    return stamps


def _newest_lost(reply: Folders, held: Iterable[Listed]) -> dict[str, int]:
    stamps = stamps_by_scope(held if reply.unmounted or reply.bared else ())
    scopes = [*reply.unmounted, *trees_lost({*reply.unmounted.values(), *reply.bared}, reply)]
    found = {scope: stamps.get(scope.replace(MOUNTED, "/")) for scope in scopes}
    return {scope: max(some) for scope, some in found.items() if some}


def _marked(lost: Iterable[str]) -> list[str]:
    return [scope.removesuffix(MOUNTED) for scope in lost if scope.endswith(MOUNTED)]


def scopes_of(folders: set[str]) -> set[str]:
    """Those that cover these folders' files. A scope that ends in a slash is a whole tree."""
    return folders | {f"{above}/" for above in with_parents(folders)}


def folder_of(path: str) -> str:
    return posixpath.dirname(path) or "."


def _folder(file: Listed) -> str:
    return folder_of(file.path)


def folders_of(files: Iterable[Listed]) -> set[str]:
    return set(map(_folder, files))
