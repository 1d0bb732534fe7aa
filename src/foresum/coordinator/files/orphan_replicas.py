"""Takes back into a table the files of which only replicas that were set aside are left.

A replica is *set aside* if no table names it and no record retires it, as after a restore or a
drop. Its label says which file it is, but not what has become of that. So a table of the same name
whose source covers the path counts it only in doubt, unless an operator accepts it, or the table is
being added and the ledger says that the file was already out of sight.
"""

import asyncio
import os
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import reconcile, tombstones
from foresum.coordinator.files.history import Histories
from foresum.coordinator.files.listings import as_listings
from foresum.coordinator.files.losses import tenancy_of
from foresum.coordinator.files.retired_replicas import Retirements
from foresum.coordinator.files.source_state import expected
from foresum.coordinator.files.tombstones import has_same_bytes
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each, process_of
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.model.catalog.entry import GivenUp, SourceState
from foresum.model.errors import TableError, Unavailable
from foresum.model.messages.api import Waiver
from foresum.model.table import POOL, Chunk, Table
from foresum.tables import Findings, Inspect, Survey, replicas
from foresum.tables.erased import Screen, without
from foresum.tables.replicas import (
    Fate,
    InspectReplicas,
    Label,
    ListReplicas,
    Reason,
    Replica,
    Trace,
)
from foresum.tables.sources.listing import ON_WORKERS, WILDCARD, Walk, matches
from foresum.tables.stores.storage import is_conclusive


class Aside(NamedTuple):
    id: str
    label: Label
    keepers: list[str]
    """The workers on which it is not known to have rotted."""
    is_after_purge: bool
    """Whether it counted after a restored purge. If that keeps it out, the table lacks it."""
    doubted_on: str
    """A worker on which its file may have been deleted, if there is one."""


class Search(NamedTuple):
    wanted: list[Aside]
    """The table lacks these files."""
    others: list[str]
    """Names the other replicas that are set aside."""
    keepers: set[str]
    """The workers that have any of either."""
    twins: Mapping[int, Chunk] = {}
    """The chunks that have no replicas, each with those of its very file that were set aside."""
    paths: Mapping[str, str] = {}
    """By id, those of all that are set aside."""
    contested: frozenset[str] = frozenset()
    """The ids of those at whose paths the table has other bytes, with no record of a rewrite."""

    def as_waived(
        self, waiver: Waiver, counted: Collection[str], sure: Collection[str]
    ) -> tuple[list[Aside], dict[str, Reason]]:
        """Those that are to be taken back, and the ids of those that an operator gives up.

        At the `counted` paths, a removal is of the table's file, and so makes way for the replica.
        The `sure` ones have only just been given up, and were in no doubt.
        """
        paths = ((id, path) for id, path in self.paths.items() if path not in counted)
        retired = dict[str, Reason]((id, "deleted") for id, p in paths if matches(p, waiver.remove))
        for id in self.contested:
            if matches(self.paths[id], waiver.accept):
                retired[id] = "replaced"
        wanted = [
            aside._replace(doubted_on="") if is_kept else aside
            for aside in self.wanted
            for is_kept in [aside.label.path in sure or matches(aside.label.path, waiver.accept)]
            if aside.id not in retired
        ]
        return wanted, retired


def is_settled(fate: Fate, label: Label | None = None, table: Table | None = None) -> bool:
    """Whether a replica is known to be no last copy of a file that goes on.

    A file that has overwritten its original may be a damaged or an old one, until a table takes it.
    """
    chunk = table.by_path.get(label.path) if table and label else None
    if fate == "overwritten" and label and chunk and chunk.size:
        return any(h in label.homes and at > label.homes[h].stamp for h, at, _ in chunk.copies)
    return fate in ("there", "deleted")


async def trace(workers: Workers, labels: Mapping[str, Label]) -> dict[str, Fate]:
    """What has become of the originals of these replicas, as far as live workers can tell."""
    ids = defaultdict[str, list[str]](list)
    for id, label in labels.items():
        for name in label.homes.keys() & workers.live.keys():
            ids[name].append(id)
    orders = {n: Trace([labels[id] for id in ids[n]], tenancy_of(workers, n)) for n in ids}
    fates = dict[str, Fate]()
    for name, told in (await ask_all(workers, orders, list[Fate])).items():
        for id, fate in zip(ids[name], told, strict=True):
            fates[id] = min(fates.get(id, fate), fate, key=get_args(Fate).index)
    return {id: fates.get(id, "unknown") for id in labels}


async def search(
    workers: Workers,
    entries: Entries,
    names: Collection[str],
    source: str,
    *tables: Table,
    recorded: Mapping[str, Label] = {},
    kept: Collection[str] = (),
) -> Search:
    """On these workers. The last of the `tables` is the one to add to, and follows the others.

    `recorded` is what the ledger says of some replicas' files, by id. Those that are `kept` are of
    files that an operator has set aside.
    """
    table, order = tables[-1], ListReplicas(replicas.family_of(tables[-1].name))

    async def stock(name: str) -> list[Replica]:
        """A worker that has left is searched when it returns."""
        worker = workers.live.get(name)
        try:
            return await worker.link.call(order, list[Replica], CALL_SECONDS) if worker else []
        except Unavailable:
            if worker and worker.link.closed.done():
                return []
            raise

    stocks = await asyncio.gather(*map(stock, names := list(names)))
    if not any(stocks):
        return Search([], [], set())
    named = await asyncio.to_thread(lambda: set(kept).union(*map(replicas.pieces_of, tables)))
    held = [(n, r) for n, own in zip(names, stocks, strict=True) for r in own if r.id not in named]
    gone = await Retirements(entries).among(table.name, {replica.id for _, replica in held})
    held = [(name, replica) for name, replica in held if replica.id not in gone]
    if not all(replica.label for _, replica in held):
        held = await _labelled(workers, Histories(entries), table.name, held)
    held = [(name, replace(r, label=_with_record(r, recorded))) for name, r in held]
    ended = await Retirements(entries).known_to_have_ended(table.name, [r for _, r in held])
    ended |= {r.id for _, r in held if r.label and r.label.is_passed_over}
    purge = await Histories(entries).last_purge(table.name) if held else None
    twins = _twins([(name, r) for name, r in held if r.id not in ended], table)
    fates = await trace(
        workers, {replica.id: replica.label for _, replica in held if replica.label}
    )
    held = [(n, r) for n, r in held if not is_settled(fates.get(r.id, "unknown"), r.label, table)]
    wanted, others, contested = dict[str, Aside](), [], set[str]()
    for name, replica in held:
        label = None if replica.id in ended else replica.label
        if label and label.path not in table.by_path and lists(source, label.path):
            homes = {*label.homes, *label.forgotten}  # one that is live has lost it unwatched
            doubted_on = min(homes & workers.live.keys(), default="")
            if replica.id not in recorded:
                doubted_on = doubted_on or min(homes, default=name)
            elif label.is_doubted or not doubted_on:
                doubted_on = label.doubted_on
            is_later = bool(purge and replica.outlives(purge.knew_until))
            aside = wanted.setdefault(
                replica.id, Aside(replica.id, label, [], is_later, doubted_on)
            )
            aside.keepers.extend([] if replica.is_rotten else [name])
            continue
        others.append(f"{replica.title} on {name}")
        if label and not has_same_bytes(table.by_path.get(label.path, label), label):
            contested.add(replica.id)
    paths = {replica.id: replica.label.path for _, replica in held if replica.label}
    keepers = {name for name, _ in held}
    return Search(list(wanted.values()), others, keepers, twins, paths, frozenset(contested))


def _with_record(replica: Replica, recorded: Mapping[str, Label]) -> Label | None:
    if (record := recorded.get(replica.id)) is None:
        return replica.label
    own = replica.label or record
    return replace(record, counted=own.counted, is_passed_over=own.is_passed_over)


def with_doubts(
    table: Table, places: SourceState, labels: Iterable[Label], waiver: Waiver
) -> SourceState:
    """With those that an earlier table had of the files at the same paths."""
    doubted = {
        chunk.id: label.doubted_on
        for label in labels
        if label.is_doubted and (chunk := table.by_path.get(label.path))
        if not matches(label.path, waiver.accept)
    }
    return replace(places, doubted=places.doubted | doubted)


async def ended_meanwhile(
    workers: Workers, labels: Mapping[str, Label], table: Table
) -> tuple[dict[str, Reason], tombstones.Rows]:
    """Of the files of an earlier table, those that a witness saw end before this one was added.

    One that only may have ended gets a tombstone too, which does no more than make a return stale.
    """

    def has_live_home(label: Label) -> bool:
        return not workers.live.keys().isdisjoint(label.homes)

    reasons, rows = dict[str, Reason](), [tombstones.NO_ROWS]
    gone = {
        id: label
        for id, label in labels.items()
        if not ((chunk := table.by_path.get(label.path)) and has_same_bytes(chunk, label))
    }
    for id, fate in (await trace(workers, gone)).items():
        label = gone[id]
        if fate != "there" and is_settled(fate, label, table):
            reasons[id] = "deleted" if fate == "deleted" else "replaced"
            witnesses = {h: process for h in label.homes if (process := process_of(workers, h))}
            rows.append(tombstones.rows_of(label, dict.fromkeys(label.homes, 0), witnesses))
        elif fate in ("cleared", "unknown", "lost") and (label.is_doubted or has_live_home(label)):
            rows.append(tombstones.rows_of(label, dict.fromkeys(label.homes, 0), {}))
    return reasons, np.concatenate(rows)


async def _labelled(
    workers: Workers, histories: Histories, table: str, held: list[tuple[str, Replica]]
) -> list[tuple[str, Replica]]:
    """A table may have ended before its replicas were labelled, as just after an upgrade."""
    known = await histories.labels(await histories.read(table))
    due = defaultdict[str, dict[str, Label]](dict)
    for name, replica in held:
        if not replica.label and replica.id in known:
            due[name][replica.id] = known[replica.id]
    await ask_all(workers, {n: replicas.LabelReplicas(due[n]) for n in due}, type(None))
    return [(name, replace(r, label=r.label or known.get(r.id))) for name, r in held]


def _twins(held: list[tuple[str, Replica]], table: Table) -> dict[int, Chunk]:
    found: dict[int, Chunk] = {}
    for name, replica in held:
        label = None if replica.is_rotten else replica.label
        if label and (chunk := table.by_path.get(label.path)) and not chunk.piece:
            is_untouched = any(home.stamp in chunk.stamps for home in label.homes.values())
            is_proved = is_untouched or is_conclusive(chunk.path, chunk.size)
            chunk = found.get(chunk.id) or replace(chunk, piece=replica.id)
            if is_proved and (chunk.fingerprint, chunk.piece) == (label.fingerprint, replica.id):
                found[chunk.id] = replicas.with_holders(chunk, (), [name])
    return found


async def take_back(
    workers: Workers,
    source: str,
    table: Table,
    places: SourceState,
    wanted: list[Aside],
    screen: Screen,
) -> tuple[Table, SourceState, set[str]]:
    """Also gives the paths that it still lacks: their replicas differ, or cannot be taken."""
    contents = defaultdict[str, set[str]](set)
    for aside in wanted:
        contents[aside.label.path].add(aside.label.fingerprint)
    chosen = {a.label.path: a for a in wanted if a.keepers and len(contents[a.label.path]) == 1}
    findings = await _inspect(workers, source, table, list(chosen.values()))
    denied = await asyncio.to_thread(screen.denials, findings)
    groups = [group for name, found in findings for group in without(found, name, denied).groups]
    groups = [replace(g, files=[replace(f, stamp=0, inode=0) for f in g.files]) for g in groups]
    files = [file for group in groups for file in group.files]
    lacking = contents.keys() - {path for _, path in denied if not chosen[path].is_after_purge}
    if not files:
        return table, places, lacking

    def assemble() -> Table:
        listings = {POOL: as_listings(table).get(POOL, []) + files}
        survey = Survey(table.name, listings, table if table.chunks else None, source, table.reader)
        survey.receive(POOL, Findings(groups, {}))
        return reconcile.assemble(survey)

    try:
        after = await asyncio.to_thread(lambda: replicas.carried_over(table, assemble()))
    except TableError:
        if not table.chunks:
            raise
        return table, places, lacking
    absent = expected(source, table, places) - workers.live.keys()
    taken = {c.id: _held(c, chosen[c.path], absent) for c in after.chunks if c.path in chosen}
    folders = dict(places.folders)
    for aside in chosen.values():
        for name in absent.intersection(aside.label.homes):
            folders[name] = aside.label.homes[name].folders | folders.get(name, {})
    after = replicas.with_chunks(after, taken)
    doubted = {id: at for id, c in taken.items() if (at := chosen[c.path].doubted_on)}
    places = replace(places, folders=folders, doubted=places.doubted | doubted)
    labels = {id: chosen[chunk.path].label for id, chunk in taken.items()}
    places = _with_given_up(places, labels, {*absent, *workers.live})
    return after, places, lacking - after.by_path.keys()


def _with_given_up(
    places: SourceState, labels: Mapping[int, Label], known: set[str]
) -> SourceState:
    """The table does not await these files' other workers, but heeds their deletions.

    The `labels` are by chunk id.
    """
    found = {
        name: replace(each, folders=dict(each.folders), originals=dict(each.originals))
        for name, each in places.given_up.items()
    }
    for id, label in labels.items():
        for name, home in (label.forgotten | label.homes).items():
            if name not in known and home.folders:
                own = found.setdefault(name, GivenUp({}, {}))
                if all(own.folders.get(key, n) == n for key, n in home.folders.items()):
                    own.folders.update(home.folders)  # it was on the same disk as the others
                    own.originals[id] = home.stamp, 0
    return replace(places, given_up=found)


async def _inspect(
    workers: Workers, source: str, table: Table, asides: list[Aside]
) -> list[tuple[str, Findings]]:
    own, orders = defaultdict[str, list[Aside]](list), []
    for aside in asides:
        own[aside.keepers[0]].append(aside)
    for name, held in own.items():
        for start in range(0, len(held), reconcile.BATCH_FILES):
            some = held[start : start + reconcile.BATCH_FILES]
            order = Inspect(
                [aside.label.path for aside in some], source, table.reader, is_hashed=True
            )
            seconds = CALL_SECONDS + sum(a.label.size for a in some) / reconcile.SLOWEST_BYTES_S
            orders.append((InspectReplicas(order, [aside.id for aside in some]), [name], seconds))
    replies = await ask_each(workers, orders, Findings)
    return [(name, reply) for (_, (name,), _), reply in zip(orders, replies, strict=True)]


def _held(chunk: Chunk, aside: Aside, absent: set[str]) -> Chunk:
    """Its absent originals are named, so that it goes if their workers return without them."""
    homes = {name: aside.label.homes[name] for name in sorted(absent & aside.label.homes.keys())}
    chunk = replace(chunk, holders=tuple(homes), stamps=tuple(h.stamp for h in homes.values()))
    chunk = replace(chunk, piece=aside.id, wanted=aside.label.wanted)
    return replicas.with_holders(chunk, (), aside.keepers)


def lists(source: str, path: str) -> bool:
    """As `covers`, without what a listing of a folder skips, such as `_rejected/a`."""
    folder = source.removeprefix(ON_WORKERS)
    if Path(folder) in Path(path).parents and not WILDCARD.search(folder):
        return Walk(source, Path(os.devnull)).wants(path)
    return covers(source, path)


def covers(source: str, path: str) -> bool:
    if Path(path).is_relative_to(source.removeprefix(ON_WORKERS)):
        return True
    walk = Walk(source, Path(os.devnull))
    return Path(path).is_relative_to(walk.root) and walk.wants(path)
