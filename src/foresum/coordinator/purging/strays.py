"""Finds the folders that a restored cluster does not know to be its own.

Another cluster may write to the same places, so a purge names these and deletes none.
"""

import asyncio

from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.audit.records import id_of_copy
from foresum.coordinator.files.listings import WITNESSES
from foresum.coordinator.files.worker_calls import CALL_SECONDS
from foresum.coordinator.jobs.copy_to import STAGINGS, Staging, is_foreign
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.writes.litter import folder_at
from foresum.ledger import View, keys_under
from foresum.model.catalog.purge import DropVersions, Found, Leftover, SearchPlace
from foresum.model.codec import decode
from foresum.model.errors import TableError, Unavailable
from foresum.model.table_files import MOUNTS
from foresum.tables.stores import s3
from foresum.wire import WHILE_ALIVE, Link


def foreign_stagings(view: View, workers: Workers) -> list[str]:
    return [each.destination.staging for each in _stagings(view) if is_foreign(each, workers)]


async def search(
    store: JobStore,
    workers: Workers,
    archive: Archive,
    own_store: str | None,
    place: str,
    is_store: bool,
) -> dict[str, Leftover]:
    """Several workers look in a folder, as one may lack its mount."""
    view = store.mirror.records
    mounts = decode(view[MOUNTS].value, frozenset[str]) if MOUNTS in view else frozenset()
    order, found, bare = SearchPlace(place, mounts, is_store), dict[str, Found](), list[Exception]()

    async def ask(link: Link) -> None:
        try:
            found.update(await link.call(order, dict[str, Found], CALL_SECONDS))
        except TableError as error:
            bare.append(error)

    links = _links(workers)[: 1 if s3.is_url(place) else 1 + WITNESSES]
    await asyncio.gather(*map(ask, links))
    if len(bare) == len(links):
        raise bare[0]
    await store.mirror.sync()
    copies = {each.id for each in await archive.copies()}
    own = [each.destination for each in _stagings(view) if not is_foreign(each, workers)]
    tokens, written = {d.token for d in own}, {d.path.rpartition("/")[0] for d in own if d.is_table}

    def is_known(path: str, each: Found) -> bool:
        if each.kind != "unknown":
            is_copy = each.kind == "output" and id_of_copy(each.token) in copies
            return is_copy or each.token in tokens or path == own_store
        if (folder := folder_at(view, path)) is None:
            return path in written
        return not folder.is_restored or folder.copied in ("", each.token)

    return {
        p: Leftover(each.kind, each.volume) for p, each in found.items() if not is_known(p, each)
    }


async def drop_versions(
    workers: Workers, url: str, folders: list[str], own_store: str | None
) -> None:
    order = DropVersions(url, folders, url == own_store)
    await _links(workers)[0].call(order, type(None), WHILE_ALIVE)


def _stagings(view: View) -> list[Staging]:
    return [decode(view[key].value, Staging) for key in keys_under(view, STAGINGS)]


def _links(workers: Workers) -> list[Link]:
    if not (links := [each.link for each in workers.live.values() if each.is_answering]):
        raise Unavailable("no worker is up")
    return links
