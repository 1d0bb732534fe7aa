"""Keeps a table's folders past its drop, so that a purge of its name can tell which are missing.

The record lies in the ledger, so it has only each worker's mount points and uppermost folders.
A folder's name may be the erased value, so a purge leaves only the lost mount points.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import PurePosixPath

from foresum.coordinator.catalog import barring
from foresum.coordinator.catalog.looking import Looker
from foresum.coordinator.catalog.mounting import (
    Lost,
    about,
    after_purge,
    folders_of,
    not_back,
    stamps_by_scope,
    still_unmounted,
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
from foresum.tables.mounts import MOUNTED, Folders

CHECK_SECONDS, LIST_SECONDS = 5.0, 20.0
MOST_FOLDERS, MOST_PER_WORKER = 4096, 64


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
    noted = before.places.folders
    folders = {h: noted.get(h, {}) | places.folders.get(h, {}) for h in {*noted, *places.folders}}
    kept = Places(folders=await asyncio.to_thread(_uppermost, folders), unmounted=lost)
    return {unmounted_key(old.name): encode(Former(old.source, time.time(), kept))}


async def at_purge(
    purge: Purge, looker: Looker, view: View
) -> tuple[dict[str, float], dict[str, bytes]]:
    """The bars on the former folders that are missing now, and the record to write."""
    if (key := unmounted_key(purge.table)) not in view:
        return {}, {}
    former = _former(view, purge.table)
    replies = await _ask_about(looker.workers, former)
    lost = _lost(former, replies)
    swapped = {holder: reply.swapped for holder, reply in replies.items() if reply.swapped}
    holders = {*lost, *swapped} & looker.workers.live.keys()
    looks = await looker.look(former.source, Places(), holders, 0, LIST_SECONDS, is_thorough=True)
    seen = {holder: reply.files for holder, reply in looks.seen.items()}
    for holder in swapped.keys() & seen.keys():  # lost too, if all its files came since the drop
        trees = {f"{folder}/" for folder in swapped[holder]} & stamps_by_scope(seen[holder]).keys()
        lost[holder] = dict.fromkeys(trees, int(former.ended * 1e9)) | lost.get(holder, {})
    lost = {h: away for h in lost if (away := not_back(lost[h], seen.get(h, []), []))}
    bars = await asyncio.to_thread(barring.on_lost, lost, seen, purge.began, former.ended)
    disks = after_purge(lost)
    left = Former(former.source, former.ended, Places(unmounted=disks)) if disks else Former()
    return bars, {key: encode(left)}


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


def _uppermost(folders: Mapping[str, dict[str, int]]) -> dict[str, dict[str, int]]:
    most = min(MOST_PER_WORKER, MOST_FOLDERS // max(1, len(folders)))

    def of(noted: dict[str, int]) -> dict[str, int]:
        ranks = ((f + MOUNTED not in noted, len(PurePosixPath(f).parts), f) for f in _plain(noted))
        keys = (f + end for *_, f in sorted(ranks)[:most] for end in ("", MOUNTED))
        return {key: noted[key] for key in keys if key in noted}

    return {holder: of(noted) for holder, noted in folders.items()}


def _plain(noted: Mapping[str, int]) -> set[str]:
    return {folder for folder in noted if not folder.endswith(MOUNTED)}
