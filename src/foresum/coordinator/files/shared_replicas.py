"""Gives a new table the files of its source that only replicas under other names still have.

Replicas belong to a name. So each worker copies its own under the new one, where they lie set aside
until `orphan_replicas` takes them, as it would after a drop. The tables share nothing from then on.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import chain

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.history import Histories, may_share_files, names_over
from foresum.coordinator.files.orphan_replicas import is_settled, lists, trace
from foresum.coordinator.files.retired_replicas import Retirements
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import NotFound
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import (
    Label,
    LendReplica,
    ListReplicas,
    Replica,
    copying_seconds,
    family_of,
    record_of,
)

Held = list[tuple[str, Replica]]


async def borrow(workers: Workers, entries: Entries, source: str, table: Table) -> dict[str, Label]:
    """Gives what the ledger says of the copies' files, by their new ids, where it says anything.

    A file that a table counts goes before one that is set aside. A name that has a replica of its
    own at that path borrows none. Only a table that follows its files can show that one which
    another name has lost is back.
    """
    tables = {e.name.lower(): e for e in await entries.all() if may_share_files(e.source, source)}
    if not (names := await names_over(entries, source) - {table.name.lower()}):
        return {}
    holders, own = list(workers.live), family_of(table.name)
    asks = [(ListReplicas(), [holder], CALL_SECONDS) for holder in holders]
    families = defaultdict[str, Held](list)
    for holder, stock in zip(holders, await ask_each(workers, asks, list[Replica]), strict=True):
        for replica in (each for each in stock if not each.is_rotten):
            families[replica.family].append((holder, replica))
    had = {label.path for label in (await _aside(entries, table.name, families[own])).values()}
    counted, labels, recorded = dict[str, Label](), dict[str, Label](), dict[str, Label]()
    for name in (name for name in names if families[family_of(name)]):
        labels |= await _aside(entries, name, families[family_of(name)])
        with suppress(NotFound):  # its blobs are lost, so only the labels can tell
            if name in tables:
                counted |= await _counted(entries, tables[name])
            else:
                recorded |= await Histories(entries).last_files(name)
    followed = {family_of(name) for name, entry in tables.items() if not entry.pinned}
    unsure = labels.keys() | counted.keys()
    unsure -= {id for id in counted if id.partition("-")[0] in followed}
    ended = await _ended(entries, names, unsure)
    keepers = defaultdict[str, list[str]](list)
    for holder, replica in chain(*families.values()):
        keepers[replica.id].append(holder)
    lacked = {
        id: label
        for id, label in (labels | counted).items()
        if id in keepers and label.path not in table.by_path and label.path not in had
        if id not in ended and lists(source, label.path)
    }
    fates, recorded = await trace(workers, lacked), recorded | counted
    ids = [id for id in lacked if not is_settled(fates[id])]
    ids.sort(key=lambda id: (id not in unsure, id in counted, lacked[id].counted))
    orders, vouched = [], dict[str, Label]()
    for id in {lacked[id].path: id for id in ids}.values():
        order = LendReplica(id, f"{own}-{id.partition('-')[2]}", replace(lacked[id], chunk=None))
        orders += [(order, [holder], copying_seconds(order.label)) for holder in keepers[id]]
        vouched |= {order.new_id: recorded[id]} if id in recorded else {}
    await ask_each(workers, orders, type(None))
    return vouched


async def _counted(entries: Entries, entry: Entry) -> dict[str, Label]:
    """By id, of the replicas that a table names.

    A pinned one has no record of which were deleted, and forgets that a lost disk differed.
    """
    table = await entries.load(entry.table, Table)
    places = await entries.load(entry.places, SourceState) if entry.places else SourceState()
    surveys, why = entry.drift
    has_drifted = entry.pinned and surveys == entry.surveys and bool(why)
    disks = {name: each for name, each in places.given_up.items() if entry.pinned and each.is_disk}

    def label(chunk: Chunk) -> Label:
        own = record_of(chunk, places)
        homes = [name for name, each in disks.items() if chunk.id in each.originals]
        homes += own.homes if has_drifted else ()
        return replace(own, doubted_on=own.doubted_on or min(homes, default=""))

    return await asyncio.to_thread(lambda: {c.piece: label(c) for c in table.chunks if c.replicas})


async def _ended(entries: Entries, names: set[str], ids: set[str]) -> set[str]:
    """Those of the files that were deleted or rewritten under any of these names."""
    retirements, ends = Retirements(entries), set[str]()
    for name in names:
        ends.update(id.partition("-")[2] for id in await retirements.among(name, ids))
    return {id for id in ids if id.partition("-")[2] in ends}


async def _aside(entries: Entries, name: str, held: Held) -> dict[str, Label]:
    """Likewise, of those that a table of that name might take back."""
    histories, retirements = Histories(entries), Retirements(entries)
    purge = await histories.last_purge(name)
    replicas = [r for holder, r in held if not (purge and holder in purge.workers)]
    ended = {*await retirements.among(name, {replica.id for replica in replicas})}
    ended |= await retirements.known_to_have_ended(name, replicas)
    ended |= {r.id for r in replicas if r.label and r.label.is_passed_over}
    known = await histories.labels(await histories.read(name))
    labels = {r.id: r.label or known.get(r.id) for r in replicas if r.id not in ended}
    return {id: label for id, label in labels.items() if label}
