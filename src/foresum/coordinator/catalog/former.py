"""Keeps a table's folders past its drop, so that a purge of its name can tell which are missing.

The record lies in the ledger, so it has only each worker's mount points and uppermost folders.
A folder's name may be the erased value, so a purge leaves only the lost mount points, and the
folders of a worker that it has yet to ask.
"""

import asyncio
import time
from collections.abc import Mapping, Sized
from contextlib import suppress
from pathlib import PurePosixPath
from typing import NamedTuple

from foresum.coordinator.catalog import barring
from foresum.coordinator.catalog.looking import Looker
from foresum.coordinator.catalog.mounting import (
    SWAPPED,
    Lost,
    about,
    after_purge,
    bounded,
    folders_of,
    not_back,
    still_unmounted,
    swaps,
    trees_lost,
)
from foresum.coordinator.catalog.refreshing import Refresher
from foresum.coordinator.catalog.surveying import as_listings
from foresum.coordinator.workers import Worker, Workers
from foresum.ledger import View
from foresum.model.codec import decode, encode
from foresum.model.entry import Entry, Places
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.purge import Former, Purge, unmounted_key
from foresum.tables import ON_WORKERS, Listed
from foresum.tables.mounts import MOUNTED, Folders, with_parents
from foresum.tables.watching import Seen

CHECK_SECONDS, LIST_SECONDS = 5.0, 20.0
MOST_FOLDERS, MOST_PER_WORKER = 4096, 64


class Checked(NamedTuple):
    bars: dict[str, float]
    """On the former folders that are missing."""
    left: dict[str, bytes]
    """The record to write."""
    unasked: frozenset[str]
    """The holders that did not answer, and whose folders it keeps."""


async def left_by(old: Entry, refresher: Refresher, view: View) -> dict[str, bytes]:
    """The record to write as a table is dropped or replaced. A damaged one leaves what it can."""
    if not old.source.startswith(ON_WORKERS):
        return {}
    places, held = Places(), dict[str, list[Listed]]()
    with suppress(NotFound, Unavailable):
        places = await refresher.places(old)
        held = await asyncio.to_thread(as_listings, await refresher.table(old))
    workers, before = refresher.looker.workers, _former(view, old.name)
    own = {holder: folders_of(files) for holder, files in held.items()}
    replies, earlier = await asyncio.gather(_ask(workers, own, places), _ask_about(workers, before))
    lost = await asyncio.to_thread(still_unmounted, places, replies, held, {})
    for holder, scopes in _lost(before, earlier).items():
        lost[holder] = lost.get(holder, {}) | not_back(scopes, held.get(holder, []), [])
    for holder, reply in earlier.items():
        found = await asyncio.to_thread(swaps, reply.swapped, held.get(holder, []))
        lost[holder] = found | lost.get(holder, {})
    noted, lost = before.places.folders, bounded(lost, ())
    folders = {h: noted.get(h, {}) | places.folders.get(h, {}) for h in {*noted, *places.folders}}
    kept = Places(folders=await asyncio.to_thread(_uppermost, folders), unmounted=lost)
    return {unmounted_key(old.name): encode(Former(old.source, time.time(), kept))}


async def at_purge(purge: Purge, looker: Looker, view: View) -> Checked:
    """It may be repeated as the purge's absent workers return.

    If another table has ended since the purge began, the record stays as it is, for the next purge.
    """
    if (key := unmounted_key(purge.table)) not in view:
        return Checked({}, {}, frozenset())
    former = _former(view, purge.table)
    replies = await _ask_about(looker.workers, former)
    lost, noted = _lost(former, replies), former.places.folders
    swapped = {holder: reply.swapped for holder, reply in replies.items() if reply.swapped}
    cut = {h for h in replies if len(_plain(noted.get(h, {}))) >= _most(noted)}
    holders = {*lost, *swapped, *cut} & looker.workers.live.keys()
    looks = await looker.look(former.source, Places(), holders, 0, LIST_SECONDS, is_thorough=True)

    def bars() -> tuple[dict[str, float], Lost]:
        seen, away = {holder: reply.files for holder, reply in looks.seen.items()}, Lost()
        for holder in {*lost, *swapped, *cut}:
            files, folders = seen.get(holder, []), swapped.get(holder, [])
            if holder not in seen:
                found = {folder + SWAPPED: int(former.ended * 1e9) for folder in folders}
            elif holder in cut:
                found = _unrecorded(looks.seen[holder], noted[holder], former.ended, purge.began)
                found |= swaps(folders, files)
            else:
                found = swaps(folders, files)
            away[holder] = not_back(lost.get(holder, {}), files, []) | found
        away = bounded(away, purge.barred)
        return barring.on_lost(away, seen, purge.began, former.ended), after_purge(away)

    barred, disks = await asyncio.to_thread(bars)
    unasked = frozenset(h for h in purge.workers - replies.keys() if noted.get(h))
    if purge.revision and former.ended > purge.began:
        return Checked(barred, {}, unasked)
    folders = {h: noted[h] if h in unasked else {} for h in noted} if unasked else {}
    left = Former(
        former.source, min(former.ended, purge.began), Places([], folders, unmounted=disks)
    )
    return Checked(barred, {key: encode(left if disks or unasked else Former())}, unasked)


def lets_go(view: View, name: str, left: Mapping[str, bytes]) -> bool:
    """Whether that record lacks the folders of a holder which the stored one has."""
    noted = _former(view, name).places.folders
    kept = (decode(value, Former).places.folders for value in left.values())
    return any(noted[h] and not folders.get(h) for folders in kept for h in noted)


def _unrecorded(seen: Seen, noted: Mapping[str, int], ended: float, began: float) -> dict[str, int]:
    """A folder that the record had no room for counts as swapped, if it has no file from then."""
    old = with_parents(folders_of(file for file in seen.files if file.stamp <= ended * 1e9))
    doubted = set(with_parents([*seen.bare, *folders_of(seen.files)])).difference(old, noted)
    uppermost = {f for f in doubted if str(PurePosixPath(f).parent) not in doubted}
    return {f + SWAPPED: int(began * 1e9) for f in uppermost} | swaps(uppermost, seen.files)


def _former(view: View, name: str) -> Former:
    record = view.get(unmounted_key(name))
    return decode(record.value, Former) if record else Former()


async def _ask_about(workers: Workers, former: Former) -> dict[str, Folders]:
    places = former.places
    folders = {h: _plain(places.folders.get(h, {})) for h in {*places.folders, *places.unmounted}}
    return await _ask(workers, folders, places)


def _lost(former: Former, replies: Mapping[str, Folders]) -> Lost:
    """With the disks that have gone since it was written, and without those that are mounted."""
    lost = dict(former.places.unmounted)
    for holder, reply in replies.items():
        gone = trees_lost({*reply.unmounted.values(), *reply.bared}, reply)
        scopes = dict.fromkeys(gone, int(former.ended * 1e9)) | lost.get(holder, {})
        lost[holder] = not_back(scopes, [], reply.mounted)
    return {holder: scopes for holder, scopes in lost.items() if scopes}


async def _ask(
    workers: Workers, folders: Mapping[str, set[str]], places: Places
) -> dict[str, Folders]:
    """No worker holds it up."""
    replies = {}

    async def ask(holder: str, worker: Worker) -> None:
        with suppress(Error):
            order = about(holder, folders[holder], places)
            replies[holder] = await worker.link.call(order, Folders, CHECK_SECONDS)

    await asyncio.gather(*(ask(h, worker) for h, worker in workers.live.items() if h in folders))
    return replies


def _most(holders: Sized) -> int:
    return min(MOST_PER_WORKER, MOST_FOLDERS // max(1, len(holders)))


def _uppermost(folders: Mapping[str, dict[str, int]]) -> dict[str, dict[str, int]]:
    most = _most(folders)

    def of(noted: dict[str, int]) -> dict[str, int]:
        ranks = ((f + MOUNTED not in noted, len(PurePosixPath(f).parts), f) for f in _plain(noted))
        keys = (f + end for *_, f in sorted(ranks)[:most] for end in ("", MOUNTED))
        return {key: noted[key] for key in keys if key in noted}

    return {holder: of(noted) for holder, noted in folders.items()}


def _plain(noted: Mapping[str, int]) -> set[str]:
    return {folder for folder in noted if not folder.endswith(MOUNTED)}
