"""Remembers the originals on forgotten workers and lost disks, to judge each if it returns.

A table awaits neither. But a file may have been deleted or rewritten there in the meantime.
"""

import asyncio
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from foresum.coordinator.files.losses import tenancy_of
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import GivenUp, SourceState
from foresum.model.table import Table
from foresum.tables import Listed
from foresum.tables.sources.mounts import CheckFolders, FindFilled, Folders, folder_of
from foresum.tables.sources.watching import Seen

Originals = dict[str, dict[str, Listed]]
"""By holder and path."""


async def returned(
    workers: Workers, table: Table, places: SourceState, seen: Mapping[str, Seen]
) -> Originals:
    """The former originals whose disks are in sight again, as they were last listed."""

    def originals_on(name: str) -> dict[str, Listed]:
        own = places.given_up[name].originals.items()
        held = ((table.by_id[id], *copy) for id, copy in own if id in table.by_id)
        return {c.path: Listed(c.path, c.size, stamp, inode=inode) for c, stamp, inode in held}

    async def on(name: str) -> dict[str, Listed]:
        record, files = places.given_up[name], await asyncio.to_thread(originals_on, name)
        folders = await asyncio.to_thread(lambda: {path: folder_of(path) for path in files})
        tenancy = tenancy_of(workers, name)
        order = CheckFolders({}, sorted(set(folders.values())), record.folders, tenancy)
        (reply,) = await ask_each(workers, [(order, [name], CALL_SECONDS)], Folders)
        if record.is_disk and not reply.found:
            return {}
        away = reply.lost.keys() - (() if record.is_disk else reply.remade)
        back = {path for path, folder in folders.items() if folder not in away}
        unlisted = FindFilled(sorted(back.difference(file.path for file in seen[name].files)))
        (late,) = await ask_each(workers, [(unlisted, [name], CALL_SECONDS)], list[str])
        return {path: files[path] for path in back.difference(late)}  # a later listing has those

    names = list(places.given_up.keys() & seen.keys()) if table.is_local else []
    found = zip(names, await asyncio.gather(*map(on, names)), strict=True)
    return {name: files for name, files in found if files}


def noted(
    places: SourceState,
    before: Table,
    after: Table,
    struck: Mapping[str, Collection[str]],
    settled: Mapping[str, Collection[str]],
    seen: Collection[str],
) -> dict[str, GivenUp]:
    """As `SourceState.given_up` is to be. By holder, these paths join it and these leave it.

    What is left of a worker that was `seen` lies on a disk that is away.
    """

    def left(name: str, originals: Mapping[int, tuple[int, int]]) -> dict[int, tuple[int, int]]:
        held = (after.by_id[id] for id in originals if id in after.by_id)
        return {c.id: originals[c.id] for c in held if name not in c.holders[: len(c.stamps)]}

    records = {}
    for name, record in places.given_up.items():
        own, done = left(name, record.originals), settled.get(name, ())
        if own := {id: copy for id, copy in own.items() if after.by_id[id].path not in done}:
            records[name] = replace(record, originals=own, is_disk=record.is_disk or name in seen)
    for name, paths in struck.items():
        copies = ((c.id, copy) for c in map(before.by_path.__getitem__, paths) for copy in c.copies)
        if own := left(name, {id: (stamp, inode) for id, (h, stamp, inode) in copies if h == name}):
            records[name] = GivenUp(places.folders.get(name, {}), own, name in seen)
    return records
