"""Works out an announced table's next version from a client's call. All of it is taken, or none.

Only a call adds or removes a file. A file that counts is never replaced unless the same call
removes it, and bytes that have left a path return only if the call says so. Their old copies may
lie there on any worker.
"""

import asyncio
import dataclasses
from collections import defaultdict
from collections.abc import Collection, Mapping, Set
from dataclasses import dataclass, field
from pathlib import PurePosixPath

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import inventory, orphan_replicas, reconcile, tombstones
from foresum.coordinator.files.evidence import Terms
from foresum.coordinator.files.listings import Listings, as_listings, copy_of
from foresum.coordinator.files.orphan_replicas import Aside
from foresum.coordinator.files.reconcile import Surveyed
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.tombstones import Tombstone, has_same_bytes
from foresum.coordinator.files.worker_calls import ask_each
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import TableError
from foresum.model.messages.api import Announcement
from foresum.model.table import Chunk, Table
from foresum.tables import ON_WORKERS, Findings, Listed
from foresum.tables.erased import Identify
from foresum.tables.replicas import copying_seconds
from foresum.tables.sources.finding import FindFiles
from foresum.tables.sources.listing import matches

MOST_SOUGHT = 256
"""For more paths, each worker lists its own files, and is not sent the paths."""


@dataclass
class Work:
    """What one call has learnt from the workers, so that a commit beside it costs it no reading."""

    files: Listings
    """Of each worker that answered."""
    counted: set[str]
    """Those of its paths that counted as the workers were asked."""
    removed: dict[str, Chunk]
    """By path, the files that `remove` named then. It takes none that comes later."""
    replicas: list[Aside]
    """Those of its files that have no original, as when they came after a restored backup."""
    findings: dict[bytes, Findings] = field(default_factory=dict)


def paths_of(entry: Entry, asked: Announcement) -> set[str]:
    """As the table spells them."""
    paths = {str(PurePosixPath(path.removeprefix(ON_WORKERS))) for path in asked.paths}
    strange = {p for p in paths if p.startswith("/") or ".." in p.split("/") or not p.isprintable()}
    if strange := strange or {p for p in paths if not orphan_replicas.lists(entry.source, p)}:
        raise TableError(
            f"{in_brief(strange)} cannot be a file of {entry.source}. Give each path from its "
            "worker's data folder, with no name in it that begins with . or _"
        )
    return paths


async def locate(
    workers: Workers,
    entries: Entries,
    entry: Entry,
    table: Table,
    asked: Announcement,
    terms: Terms,
) -> Work:
    """Where there may be old copies, every worker is waited for."""
    paths = await asyncio.to_thread(paths_of, entry, asked)
    is_few = len(paths) <= MOST_SOUGHT
    order = FindFiles(entry.source, sorted(paths) if is_few else [], with_others=not is_few)
    await reconcile.await_workers(workers, ())
    ended = await asyncio.to_thread(tombstones.at, terms.ended, paths)
    removed = await asyncio.to_thread(_removed, entry.name, table, asked.remove)
    orders = dict.fromkeys(workers.live if paths else (), order)
    found = await inventory.find(workers, orders, () if ended or paths & removed else paths)
    files = {holder: [f for f in own if f.path in paths] for holder, own in found.files.items()}
    old = set() if asked.accept_removed else await _with_ended_bytes(workers, table, files, ended)
    files = {
        holder: [f for f in own if (holder, f.path) not in old] for holder, own in files.items()
    }
    counted = paths & table.by_path.keys()
    lacking = paths - {f.path for own in files.values() for f in own} - counted
    if lacking or paths & removed:
        workers.require_reach()
    others = {f.path for _, f in await asyncio.to_thread(inventory.unnamed, table, files)}
    sought = lacking | (paths & removed) - others
    replicas = await _replicas_of(workers, entries, entry, table, sought) if sought else []
    if not asked.accept_removed:
        void = [a for a in replicas if any(s.is_of(a.label) for s in ended.get(a.label.path, ()))]
        replicas = [aside for aside in replicas if aside not in void]
        old |= {(aside.keepers[0], aside.label.path) for aside in void}
    lacking -= {aside.label.path for aside in replicas}
    if back := lacking.intersection(path for _, path in old):
        raise TableError(
            f"{in_brief(back)} has only bytes that were removed there, so nothing was announced. "
            "To count them again, pass accept_removed"
        )
    if lacking:
        failed = [f"{holder}: {why}" for holder, why in found.failed.items()]
        raise TableError(
            f"no connected worker has {in_brief(lacking)}, so nothing was announced"
            + f" ({in_brief(failed, '; ')})" * bool(failed)
        )
    return Work(files, counted, {path: table.by_path[path] for path in removed}, replicas)


async def _replicas_of(
    workers: Workers, entries: Entries, entry: Entry, table: Table, paths: Set[str]
) -> list[Aside]:
    """Those that no table names. One that a failed call left may be older than an absent file."""
    rest = await asyncio.to_thread(lambda: [c for c in table.chunks if c.path not in paths])
    tables = table, replace(table, chunks=rest)
    found = await orphan_replicas.search(workers, entries, workers.live, entry.source, *tables)
    return [
        aside._replace(doubted_on="")
        for aside in found.wanted
        if aside.label.path in paths and aside.keepers
        if aside.label.chunk is not None or aside.label.homes.keys() <= workers.live.keys()
    ]


async def _with_ended_bytes(
    workers: Workers, table: Table, files: Listings, ended: Mapping[str, list[Tombstone]]
) -> set[tuple[str, str]]:
    """The holder and path of each such copy."""
    copies = [
        (holder, file)
        for holder, own in files.items()
        for file in own
        if file.path in ended
        and not ((held := copy_of(table, holder, file.path)) and held.is_like(file))
    ]
    asks = [(Identify([f.path], reads=f.size), [h], copying_seconds(f)) for h, f in copies]
    replies = zip(copies, await ask_each(workers, asks, list[Chunk]), strict=True)
    read = ((holder, now) for (holder, _), own in replies for now in own)
    return {(h, now.path) for h, now in read if any(stone.is_of(now) for stone in ended[now.path])}


async def announced(
    workers: Workers,
    entry: Entry,
    table: Table,
    places: SourceState,
    asked: Announcement,
    work: Work,
    terms: Terms,
) -> Surveyed:
    paths, files = await asyncio.to_thread(paths_of, entry, asked), work.files
    removed, first_new = _still_counted(table, work.removed, bool(paths)), table.next_id
    copies = await asyncio.to_thread(inventory.unnamed, table, files)
    await inventory.read(workers, table, copies)
    rivals = [copy for copy in copies if not inventory.is_same(table, copy)]
    if barred := {f"{f.path} on {holder}" for holder, f in rivals if f.path not in removed}:
        raise TableError(
            f"{in_brief(barred)} has other bytes than the file that counts at its path, so nothing "
            "was announced. Delete that copy or, to count it instead, also name it in `remove`"
        )
    sought = work.counted - removed
    table, places = await asyncio.to_thread(inventory.corrected, table, places, files, sought)
    new = [(h, f) for h, own in files.items() for f in own if f.path not in table.by_path]
    originals = {file.path for _, file in new + rivals}
    replicas = [aside for aside in work.replicas if aside.label.path not in originals]
    added = [aside for aside in replicas if aside.label.path not in table.by_path]
    replacing = [aside for aside in replicas if aside.label.path in removed]
    changing = originals.union(aside.label.path for aside in added + replacing)
    if lacking := paths - table.by_path.keys() - changing:
        raise TableError(f"no connected worker has {in_brief(lacking)}, so nothing was announced")
    if unchanged := removed.intersection(paths) - changing:
        raise TableError(
            f"no connected worker has new bytes at {in_brief(unchanged)}, so nothing was changed. "
            "If it has been replaced already, announce it without `remove`"
        )
    if paths and removed and not changing:
        raise TableError(
            f"{in_brief(paths)} counts already, so nothing was changed. If this call is no repeat, "
            f"remove {in_brief(removed)} in a call with no paths"
        )
    terms = dataclasses.replace(terms, findings=work.findings)
    table = await _with_replicas(workers, entry, table, added, terms)
    found = await _changed(workers, entry, table, places, new + rivals, removed, terms)
    found = found._replace(
        table=await _with_replicas(workers, entry, found.table, replacing, terms)
    )
    if not asked.accept_removed:  # another call may have come first
        ended = await asyncio.to_thread(tombstones.at, terms.ended, paths)
        taken = (c for p in ended if (c := found.table.by_path[p]).id >= first_new)
        if back := [c.path for c in taken if any(stone.is_of(c) for stone in ended[c.path])]:
            raise TableError(f"{in_brief(back)} has just been removed, so nothing was announced")
    return found


def _still_counted(table: Table, named: Mapping[str, Chunk], needs_all: bool) -> set[str]:
    """If another call has taken any of them, new files may hold rows that it has replaced."""
    now = ((path, old, table.by_path.get(path)) for path, old in named.items())
    left = {path for path, old, new in now if new and has_same_bytes(old, new)}
    if (gone := named.keys() - left) and (needs_all or not left):
        raise TableError(
            f"{in_brief(gone)} has just been removed or replaced, so nothing was changed"
        )
    return left


async def _with_replicas(
    workers: Workers, entry: Entry, table: Table, replicas: list[Aside], terms: Terms
) -> Table:
    if not replicas:
        return table
    facts = entry.source, table, SourceState(), replicas, terms.applied_screen
    table, _, _ = await orphan_replicas.take_back(workers, *facts)
    if lacking := {aside.label.path for aside in replicas} - table.by_path.keys():
        raise TableError(
            f"only replicas are left of {in_brief(lacking)}, and they differ, are damaged, do not "
            "fit the table or were erased by a purge, so nothing was announced"
        )
    return table


async def refreshed(
    workers: Workers, entry: Entry, table: Table, places: SourceState, terms: Terms
) -> Surveyed:
    """Every connected worker is looked at. Only the waiver may remove files."""
    waiver = terms.waiver
    if waiver.set_aside:
        raise TableError(f"{entry.name} is announced, so remove the files with announce")
    if waiver.accept or waiver.accept_erased or waiver.keep_doubted or waiver.remove_doubted:
        raise TableError(f"{entry.name} is announced, so it has no doubts: announce the files")
    await reconcile.await_workers(workers, ())
    found = await inventory.take(workers, entry.source, table, workers.live)
    await inventory.read(
        workers, table, await asyncio.to_thread(inventory.unnamed, table, found.files)
    )
    table, places = await asyncio.to_thread(inventory.corrected, table, places, found.files)
    places = replace(places, listed=sorted(found.files))
    absent = table.holders - workers.live.keys() if waiver.forget_absent else set()
    workers.require_reach(None if waiver.forget_absent else ())

    def given_up() -> set[str]:
        return {
            chunk.path
            for chunk in (table.chunks if waiver.forget_absent else ())
            if all(h in absent or chunk.path in places.lost.get(h, ()) for h in chunk.holders)
        }

    lost = await asyncio.to_thread(given_up)
    removed = lost.union(_matching(table, waiver.remove) if waiver.remove else ())
    after = await _changed(workers, entry, table, places, [], removed, terms)
    table = await asyncio.to_thread(inventory.without_workers, after.table, absent)
    places = inventory.with_lost(after.places, table, after.places.lost)
    drained = {name: id for name, id in places.drained.items() if name not in absent}
    return Surveyed(table, replace(places, drained=drained), [], [], given_up=lost)


def _removed(name: str, table: Table, patterns: Collection[str]) -> set[str]:
    paths = set[str]()
    for pattern in (each.removeprefix(ON_WORKERS) for each in patterns):
        if not (own := _matching(table, pattern)):
            raise TableError(f"{pattern} matches no file of {name}, so nothing was changed")
        paths.update(own)
    return paths


def _matching(table: Table, pattern: str) -> list[str]:
    """It is a counted path, or else a glob."""
    paths = table.by_path
    return [pattern] if pattern in paths else [path for path in paths if matches(path, pattern)]


async def _changed(
    workers: Workers,
    entry: Entry,
    table: Table,
    places: SourceState,
    copies: list[inventory.Copy],
    removed: Set[str],
    terms: Terms,
) -> Surveyed:
    def listings(basis: Table) -> Listings:
        now = defaultdict[str, list[Listed]](list)
        for holder, own in as_listings(basis).items():
            now[holder] = [file for file in own if file.path not in removed]
        for holder, file in copies:
            now[holder].append(file)
        return dict(now)

    if not copies and len(removed) == len(table.chunks):
        raise TableError(f"that would leave {entry.name} with no files. Drop it instead")
    if paths := {*removed, *(file.path for _, file in copies)}:
        done = await reconcile.changed(workers, entry.source, table, paths, listings, terms)
        if why := done.denied + done.survey.left_out + done.survey.unsure:
            raise TableError(f"{in_brief(why, '; ')}. Nothing was changed")
        table = done.table
    lost = {h: set(own) - paths for h, own in places.lost.items()}
    return Surveyed(table, inventory.with_lost(places, table, lost), [], [])
