"""Decides what becomes of the replicas that no table names. `remove` is the one way that any goes.

A replica may be the last copy of a file, so it goes only for a reason that names it:

| Reason | The evidence |
| --- | --- |
| deleted, replaced | The ledger's `Retired` record, or a worker that witnessed the deletion |
| replaced | A worker has its original |
| replaced | Its table has taken a later file in that place, or has a replica just like it |
| purged | A purge has erased its file, or is cleaning the worker of all that its table left there |
| purged | It has no label, and is older than a purge that passed over its forgotten worker |
| surplus | Enough other copies have just been read, and found sound: see `surplus` |

A restored record knows nothing of what happened after its backup. So a restored `Retired` removes
none, and a restored purge leaves each replica that `outlives` it, unless its file was deleted.

Any other stays where it is, *set aside*, until a table takes it back: see `orphan_replicas`. Only
a record removes that of a file which an operator has set aside.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from math import inf
from urllib.parse import unquote

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.history import Histories
from foresum.coordinator.files.orphan_replicas import covers, is_settled, trace
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.retired_replicas import Retirements
from foresum.coordinator.files.set_aside import pieces_in
from foresum.coordinator.files.tombstones import has_same_bytes
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.replicas.purge_exceptions import later_than, spared
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.ledger import Mirror, View
from foresum.model.catalog.entry import TABLES, Entry, SourceState
from foresum.model.catalog.purge import HISTORIES, PURGES, Purge
from foresum.model.codec import decode
from foresum.model.table import Chunk, Table
from foresum.tables import ON_WORKERS
from foresum.tables.erased import DIGEST, recorded
from foresum.tables.replicas import (
    Label,
    LabelReplicas,
    ListReplicas,
    Reason,
    RemoveReplicas,
    Replica,
    family_of,
    label_of,
    pieces_of,
)
from foresum.tables.stores.storage import is_conclusive

Stocks = Mapping[str, list[Replica]]
Verdicts = dict[str, dict[str, Reason]]
"""By worker, why each of some replicas is to go."""
Owner = tuple[Entry, Table, dict[str, Chunk]]
"""A table, with its chunks by the ids of their replicas."""
MOST_LABELS = 256
"""A worker is given so many at a time, as it syncs each."""
UNANNOUNCED_SECONDS = 3600.0
"""An announced file is copied before its table has it."""
log = logging.getLogger(__name__)


async def take_stock(workers: Workers, names: Collection[str]) -> Stocks:
    """All the replicas on each of these workers that answers."""
    order = ListReplicas(with_removed=True)
    return await ask_all(workers, dict.fromkeys(names, order), list[Replica])


async def remove(workers: Workers, verdicts: Verdicts) -> None:
    orders = {name: RemoveReplicas(reasons) for name, reasons in verdicts.items() if reasons}
    await ask_all(workers, orders, type(None))


async def remove_strays(
    entries: Entries, mirror: Mirror, workers: Workers, stocks: Stocks
) -> dict[str, set[str]]:
    """Those that the ledger retires or purges. Gives those that each worker had."""
    owners = await _owners(entries, mirror, stocks)
    verdicts = await _on_record(entries, mirror, workers, stocks, owners)
    await remove(workers, verdicts)
    return {name: set(verdicts[name]) for name in stocks}


class Sweeper:
    """A repair's care of the workers' replicas: it labels, removes and reports them."""

    def __init__(self, entries: Entries, mirror: Mirror, workers: Workers) -> None:
        self._entries, self._mirror, self._workers = entries, mirror, workers
        self._unnamed_since: dict[str, float] = {}
        self.aside: dict[str, list[Replica]] = {}
        """By worker, those that may be the last copies of files which no table has."""
        self.is_waiting = False
        """Whether some replicas are yet to go, if nothing changes."""

    @property
    def has_unnamed(self) -> bool:
        return bool(self._unnamed_since)

    async def sweep(self, stocks: Stocks, dropped_seconds: float, seconds: float) -> set[str]:
        """Gives the workers whose stocks have changed.

        A table is left so many seconds to name a replica whose original is still there. A witness
        is heeded at once, as it may be about to leave.
        """
        entries, mirror, now = self._entries, self._mirror, time.monotonic()
        owners = await _owners(entries, mirror, stocks)
        verdicts = await _on_record(entries, mirror, self._workers, stocks, owners)
        rest = [(n, r) for n, r in _unnamed(stocks, owners) if r.id not in verdicts[n]]
        rest = [(name, replica) for name, replica in rest if not replica.is_removed]
        self._unnamed_since = {r.id: self._unnamed_since.get(r.id, now) for _, r in rest}
        fates = await trace(self._workers, {r.id: r.label for _, r in rest if r.label})
        held = {r.id for stock in stocks.values() for r in stock if not r.is_rotten}
        known, aside, self.is_waiting = _names(mirror.records), defaultdict(list), False
        places = {
            family: await entries.load(entry.places, SourceState) if entry.places else SourceState()
            for family, (entry, _, _) in owners.items()
        }
        kept = set[str]().union(*map(pieces_in, places.values()))
        for name, replica in rest:
            patience = seconds if replica.family in owners else dropped_seconds
            fate, owner = fates.get(replica.id, "unknown"), owners.get(replica.family)
            may_be_announced = bool(owner and owner[0].is_announced)
            patience = UNANNOUNCED_SECONDS if may_be_announced else patience
            is_spare = is_settled(fate, replica.label, owner[1] if owner else None)
            if replica.id in kept or not (is_spare or _has_twin(replica, owners, held)):
                aside[name].append(replica)
            elif fate != "deleted" and now < self._unnamed_since[replica.id] + patience:
                self.is_waiting |= not may_be_announced
            elif replica.family in known:  # a new cluster may be about to be restored
                verdicts[name][replica.id] = "deleted" if fate == "deleted" else "replaced"
        for name, own in aside.items():
            if (titles := [r.title for r in own]) != [r.title for r in self.aside.get(name, ())]:
                log.warning("%s has set aside its copies of %s", name, in_brief(titles))
        self.aside = dict(aside)
        await remove(self._workers, verdicts)
        for entry, _, chunks in owners.values():
            if back := await Retirements(entries).among(entry.name, held & chunks.keys()):
                await Retirements(entries).revoke(entry, back)
        labelled = await self._label(stocks, owners, places)
        return labelled | {name for name in verdicts if verdicts[name]}

    async def _label(
        self, stocks: Stocks, owners: Mapping[str, Owner], places: Mapping[str, SourceState]
    ) -> set[str]:
        """An announced file's has no folders, so that no deletion passes for its end."""
        labels = defaultdict[str, dict[str, Label]](dict)
        ends: dict[str, float] = {}
        for name, replica in ((n, each) for n in stocks for each in stocks[n]):
            is_full = len(labels.get(name, ())) >= MOST_LABELS
            if is_full or replica.is_removed or replica.family not in owners:
                continue
            (entry, _, chunks), old = owners[replica.family], replica.label
            if chunk := chunks.get(replica.id):
                homes = set(chunk.holders[: len(chunk.stamps)])
                is_true = old and (set(old.homes), old.content) == (homes, chunk.content)
                if old and entry.is_announced and any(home.folders for home in old.homes.values()):
                    is_true = False
                added = entry.added or 0.0
                is_current = old and old.chunk == chunk.id and old.counted >= added
                if old is None or old.is_passed_over or not (is_true and is_current):
                    new = label_of(chunk, places[replica.family])
                    if entry.name not in ends:
                        ends[entry.name] = await Retirements(self._entries).just_after(entry.name)
                    counted = max(new.counted, added, ends[entry.name])
                    labels[name][replica.id] = replace(new, counted=counted)
        await ask_all(self._workers, {n: LabelReplicas(labels[n]) for n in labels}, type(None))
        return set(labels)


def _has_twin(replica: Replica, owners: Mapping[str, Owner], held: set[str]) -> bool:
    """Whether its table has the same bytes at its path, in a sound replica of its own."""
    owner, label = owners.get(replica.family), replica.label
    if not (owner and label and (chunk := owner[1].by_path.get(label.path))):
        return False
    is_proved = is_conclusive(chunk.path, chunk.size) or bool(chunk.content and label.content)
    return is_proved and has_same_bytes(chunk, label) and chunk.piece in held


async def _owners(entries: Entries, mirror: Mirror, stocks: Stocks) -> dict[str, Owner]:
    """By family. If a replica seems to have none, the ledger is read, so as to be no older."""
    families, owners = {r.family for stock in stocks.values() for r in stock}, dict[str, Owner]()
    for is_synced in (False, True) if families else ():
        if is_synced:
            await mirror.sync()
        view, before, owners = mirror.records, owners, {}
        for entry in [decode(view[key].value, Entry) for key in view if key.startswith(TABLES)]:
            if entry.source.startswith(ON_WORKERS) and (kin := family_of(entry.name)) in families:
                table = await entries.load(entry.table, Table)
                is_same = kin in before and before[kin][0].table == entry.table
                chunks = before[kin][2] if is_same else await asyncio.to_thread(pieces_of, table)
                owners[kin] = entry, table, chunks
        if not _unnamed(stocks, owners):
            break
    return owners


def _unnamed(stocks: Stocks, owners: Mapping[str, Owner]) -> list[tuple[str, Replica]]:
    return [
        (name, r)
        for name, stock in stocks.items()
        for r in stock
        if r.is_removed or r.family not in owners or r.id not in owners[r.family][2]
    ]


def _names(view: View) -> dict[str, str]:
    """By family, the names that have had a table. A cluster that is being restored knows none."""
    keys = [] if CLOSED in view else [key for key in view if key.startswith((TABLES, HISTORIES))]
    return {family_of(name): name for name in (unquote(key.rpartition("/")[2]) for key in keys)}


async def _on_record(
    entries: Entries, mirror: Mirror, workers: Workers, stocks: Stocks, owners: Mapping[str, Owner]
) -> Verdicts:
    verdicts: Verdicts = {name: {} for name in stocks}
    if not (unnamed := _unnamed(stocks, owners)) or CLOSED in (view := mirror.records):
        return verdicts
    purges = [decode(view[key].value, Purge) for key in view if key.startswith(PURGES)]
    cleaning = {(family_of(p.table), n): p for p in purges for n in p.workers}
    bars = {(family_of(p.table), n): at for p in purges for n, at in p.barred.items()}
    names, retired = _names(view), dict[str, Reason]()
    for family in names.keys() & {replica.family for _, replica in unnamed}:
        ids = {r.id for _, r in unnamed if r.family == family and not r.is_removed}
        retired |= await Retirements(entries).among(names[family], ids)
    strays = [replica for _, replica in unnamed]
    later = {purge.table: await later_than(workers, purge, strays) for purge in purges}
    erased = await _erased(entries, later, strays)
    kept = await spared(entries, workers, purges, strays)
    for name, replica in unnamed:
        made = 0.0 if replica.id in retired else inf if replica.id in kept else replica.made
        purge = cleaning.get((replica.family, name))
        is_old = purge and made < (purge.asked or purge.began)
        is_spared = purge and replica.id not in retired and replica.outlives(purge.knew_until)
        is_spared = is_spared and purge and replica.id in later[purge.table]
        is_barred = not replica.label and replica.made < bars.get((replica.family, name), 0.0)
        if replica.id in erased or (is_old and not is_spared) or is_barred:
            verdicts[name][replica.id] = "purged"
        elif replica.id in retired:
            verdicts[name][replica.id] = retired[replica.id]
    return verdicts


async def _erased(
    entries: Entries, purged: Mapping[str, set[str]], replicas: list[Replica]
) -> set[str]:
    """By a purge of their table, or of any other that had files at their paths.

    Each name that was `purged` has the ids of those that its purge cannot know of.
    """
    labels = {replica.id: (replica.family, replica.label) for replica in replicas if replica.label}
    digests = {id: recorded(label) for id, (_, label) in labels.items()}
    asked, found = np.array([d for own in digests.values() for d in own], DIGEST), set[str]()
    for name, later in purged.items() if labels else ():
        screen = await (histories := Histories(entries)).screen(name, "", None)
        is_erased = np.isin(asked, screen.erased) & ~np.isin(asked, screen.departed)
        if not (erased := set(asked[is_erased].tolist())):
            continue
        (entry, _), history = await entries.read(name), await histories.read(name)
        sources = [*history.sources, entry.source if entry else ""]
        sources = [source for source in sources if source.startswith(ON_WORKERS)]
        found |= {
            id
            for id, (family, label) in labels.items()
            if id not in later and not erased.isdisjoint(digests[id])
            if family == family_of(name) or any(covers(source, label.path) for source in sources)
        }
    return found
