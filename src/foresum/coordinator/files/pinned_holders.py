"""Keeps a pinned table's holders true, as they are no part of what it keeps to.

It takes no change to its files, so none is judged until it is refreshed.
"""

import asyncio

from msgspec.structs import replace

from foresum.coordinator.files import former_homes, source_state
from foresum.coordinator.files.evidence import Evidence, Terms
from foresum.coordinator.files.listings import Looks
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import SourceState
from foresum.model.table import Chunk, Table
from foresum.tables import replicas
from foresum.tables.sources.listing import as_listed
from foresum.tables.sources.mounts import notes_on


async def corrected(
    workers: Workers, table: Table, places: SourceState, looks: Looks
) -> tuple[Table, SourceState]:
    """Without the originals that went with a disk and can be spared, and with any that are back."""
    await (evidence := Evidence(workers, table, places, looks, Terms())).gather(reads=False)
    return await asyncio.to_thread(_corrected, evidence)


def _corrected(evidence: Evidence) -> tuple[Table, SourceState]:
    table, places, checked = evidence.table, evidence.places, evidence.checked
    changed, doubted, folders = dict[int, Chunk](), dict(places.doubted), dict(places.folders)
    for path in evidence.fates.keys() & table.by_path.keys():
        old, found = table.by_path[path], evidence.found.get(path, {})
        lost = {h for h in as_listed(old) if path in checked.lost.get(h, ()) and h not in found}
        chunk = replicas.with_piece(table.name, old)
        if lost and not lost.issuperset(old.holders):
            changed[old.id] = chunk = replicas.with_holders(chunk, lost)
            remade = [holder for holder in lost if path in checked.remade.get(holder, ())]
            doubted |= {old.id: min(remade)} if remade else {}
        for holder, file in found.items():
            if evidence.is_former(holder, file):
                changed[old.id] = chunk = replicas.with_original(chunk, holder, file)
                folders[holder] = folders.get(holder, {}) | places.given_up[holder].folders
                doubted.pop(old.id, None)
    after = replicas.with_chunks(table, changed)
    for holder in (holder for holder, paths in checked.lost.items() if paths):
        folders[holder] = dict(checked.folders[holder])  # lost files that stay need their notes
        for chunk in (chunk for chunk in after.chunks if holder in as_listed(chunk)):
            folders[holder] |= notes_on(chunk.path, places.folders.get(holder, {}))
    given_up = former_homes.noted(places, table, after, checked.lost, {}, evidence.looks.seen)
    places = replace(places, folders=folders, doubted=doubted, given_up=given_up)
    return after, source_state.with_struck(places, table, after, ())
