"""What a purge may have left outside the nodes' own folders: see `Leftover`.

Each is recorded in the purge, so what is out of sight stays named. One coordinator sweeps and
searches, each place by itself, so that none holds up another. A report looks again at those that
are the operator's to delete, and never calls one so while a table has a file in it.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from foresum.coordinator.access.identity import Identity, id_of, live_name
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.jobs.copy_to import is_foreign
from foresum.coordinator.jobs.purged_jobs import QUOTING
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.purging import clearing, strays
from foresum.coordinator.purging.outputs import proved_gone
from foresum.coordinator.restoring import CLOSED, RESTORED
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.coordinator.writes.litter import Litter, folder_at, folders_in
from foresum.ledger import View
from foresum.model.catalog.purge import Leftover, Purge
from foresum.model.errors import Error
from foresum.model.table_files import Folder
from foresum.system import Background
from foresum.tables.stores import s3

TICK, RETRY_SECONDS, AT_ONCE = 0.25, 2.0, 16
MOST_FOUND = 1000
Outcomes = dict[str, Leftover | None]
"""By path. None is struck off."""
log = logging.getLogger(__name__)


def of_table(view: View, litter: Litter, name: str) -> dict[str, Leftover]:
    """The folders of the tables that a purge of this name is about, and of their ended heirs.

    Where it is not known whose rows a folder has, or who else uses it, it is only named.
    """
    own, found = Identity(view, name), dict[str, Leftover]()
    sources = [own, *(Identity(view, each) for each in QUOTING)]
    for folder in folders_in(view):
        owners = {id_of(entry.name, entry.guard) for entry in litter.owners(folder.path)}
        is_heir = not owners and any(each.is_among(folder.origins or set()) for each in sources)
        is_own = bool(owners & own.ids) if owners else _was_of(view, folder, own)
        if is_own or (is_heir and not folder.is_restored):
            found[folder.path] = Leftover("folder", folder.volume)
        elif is_heir or (not owners and folder.origins is None):
            found[folder.path] = Leftover("unknown", folder.volume)
    return found


def _was_of(view: View, folder: Folder, table: Identity) -> bool:
    """For one that no table has. 0.6.0 recorded no ids, and not always the last name."""
    is_named = not folder.tables.isdisjoint((table.name, *table.former.values()))
    if not folder.ids:
        return is_named
    is_elsewhere = any(live_name(view, id) not in (None, table.name) for id in folder.ids)
    return (is_named and not is_elsewhere) or not table.ids.isdisjoint(folder.ids)


@dataclass
class Leftovers:
    store: JobStore
    workers: Workers
    litter: Litter
    synopsis_store: SynopsisStore
    archive: Archive
    outputs: tuple[str, ...]
    coordinators: frozenset[str]
    purges: Mapping[str, Purge]

    def __post_init__(self) -> None:
        self._view, self._background = self.store.mirror.records, Background()
        self._busy: set[tuple[str, str]] = set()
        self._retry_at: dict[str, float] = {}
        """By path, of those that have failed."""

    async def run(self, is_my_turn: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(TICK)
            if CLOSED in self._view or not is_my_turn():
                continue
            for key, purge in list(self.purges.items()):
                for path in filter(partial(self._may_try, key), self._due(purge)):
                    self._busy.add((key, path))
                    self._background.start(self._advance(key, purge, path))

    def is_working(self, purge: Purge) -> bool:
        """One that has failed is named instead, as it may last."""
        own = purge.leftovers or {}
        due = (path not in own or not own[path].problem for path in self._due(purge))
        return not purge.is_listed or any(due)

    async def review(self, key: str) -> None:
        """Looks again at all that an operator may have deleted."""
        own = (purge := self.purges[key]).leftovers or {}
        paths = [path for path, each in own.items() if each.kind in ("unknown", "foreign")]
        outcomes = Outcomes()
        for start in range(0, len(paths), AT_ONCE):
            some = paths[start : start + AT_ONCE]
            looks = await asyncio.gather(*(self._look(path, own[path]) for path in some))
            outcomes |= dict(zip(some, looks, strict=True))
        volumes = {p: {each.volume} for p, each in own.items() if each.kind in ("stray", "output")}
        places = [*self.outputs, *(url.rpartition("/")[0] for url in self.synopsis_store.former())]
        outcomes |= dict.fromkeys(gone := await proved_gone(self.workers, volumes, places))
        await self._record(key, purge, outcomes)
        await self.synopsis_store.forget(gone)

    def _due(self, purge: Purge) -> Iterable[str]:
        """The empty path stands for the listing."""
        if not purge.is_listed:
            return [""] * purge.is_cleared
        own = purge.leftovers or {}
        due = [path for path, each in own.items() if self._is_due(path, each)]
        is_last = not (purge.coordinators or purge.workers or any(not own[p].problem for p in due))
        return due + [path for path, each in own.items() if each.kind == "bucket" and is_last]

    def _is_due(self, path: str, leftover: Leftover) -> bool:
        if leftover.kind not in ("folder", "foreign"):
            return leftover.kind in ("place", "store")
        folder = folder_at(self._view, path)
        if leftover.kind == "foreign":
            return bool(folder and not is_foreign(folder, self.workers))
        if leftover.problem or not (folder and leftover.tables):
            return True
        return not (folder.keepers.keys() >= {*leftover.tables} and self.litter.is_as_kept(folder))

    def _may_try(self, key: str, path: str) -> bool:
        is_free = (key, path) not in self._busy and sum(k == key for k, _ in self._busy) < AT_ONCE
        return is_free and self._retry_at.get(path, 0.0) <= time.monotonic()

    async def _advance(self, key: str, purge: Purge, path: str) -> None:
        try:
            if path:
                await self._record(key, purge, await self._outcomes(purge, path))
            else:
                rule = partial(clearing.list_leftovers, found=self._listed(purge))
                await self.store.settle(partial(rule, key=key, revision=purge.revision))
        except Error as error:
            log.warning("a step of a purge will be tried again: %s", error)
        finally:
            self._busy.discard((key, path))

    def _listed(self, purge: Purge) -> dict[str, Leftover]:
        """A purge that an earlier release has finished deletes nothing more."""
        view, store = self._view, self.synopsis_store
        found = {url: Leftover("stray", volume) for url, volume in store.former().items()}
        own = of_table(view, self.litter, purge.table)
        if purge.leftovers is None and not purge.coordinators:
            passed = (f for path in own if (f := folder_at(view, path)) and f.is_restored)
            passed = (f for f in passed if purge.table.lower() in f.tables and not purge.knew_until)
            found |= {folder.path: Leftover("unknown", folder.volume) for folder in passed}
            return found | dict.fromkeys(purge.strays, Leftover("place"))
        if RESTORED in view:
            places = *self.outputs, *strays.foreign_stagings(view, self.workers)
            roots = (url.rpartition("/")[0] for url in filter(None, (store.url, *store.former())))
            found |= dict.fromkeys(places, Leftover("place"))
            found |= {f"{root}/.": Leftover("store") for root in roots}
        buckets = (url.rstrip("/") for url in (*self.outputs, store.url or "") if s3.is_url(url))
        return found | own | {f"{url}/*": Leftover("bucket") for url in buckets}

    async def _outcomes(self, purge: Purge, path: str) -> Outcomes:
        old, began = (purge.leftovers or {})[path], time.monotonic()
        self._retry_at.pop(path, None)
        try:
            if old.kind in ("folder", "foreign"):
                return {path: await self._sweep(path, old)}
            if old.kind == "bucket":
                url, own = path.removesuffix("/*"), of_table(self._view, self.litter, purge.table)
                folders = [path for path, each in own.items() if each.kind == "folder"]
                await strays.drop_versions(self.workers, url, folders, self.synopsis_store.url)
                return {path: None}
            facts = self.store, self.workers, self.archive, self.synopsis_store.url
            found = await strays.search(*facts, path.removesuffix("/."), old.kind == "store")
            outcomes = Outcomes({path: None}) | dict(sorted(found.items())[:MOST_FOUND])
            if len(found) <= MOST_FOUND:
                return outcomes
            problem = f"it has {len(found):,} folders to delete, of which only some are named"
        except Error as error:
            outcomes, problem = {}, str(error)
        now = time.monotonic()
        self._retry_at[path] = now + RETRY_SECONDS + min(10 * (now - began), 60.0)
        return outcomes | {path: replace(old, problem=problem)}

    async def _sweep(self, path: str, old: Leftover) -> Leftover | None:
        if (folder := folder_at(self._view, path)) is None:  # which a sweep has found empty
            return None
        if is_foreign(folder, self.workers):
            return await self._look(path, replace(old, kind="foreign"))
        keepers = await self.litter.purge(folder)
        return Leftover("folder", old.volume, tuple(sorted(keepers))) if keepers else None

    async def _look(self, path: str, old: Leftover) -> Leftover | None:
        try:
            found = await self.litter.contents(path, old.volume)
        except Error as error:
            return replace(old, problem=str(error))
        if not any(file.endswith(".parquet") for file in found.files):
            return None
        tables = sorted({*found.others, *(entry.name for entry in found.owners)})
        return replace(old, tables=tuple(tables), problem="")

    async def _record(self, key: str, seen: Purge, outcomes: Outcomes) -> None:
        rule = partial(clearing.note_leftovers, outcomes=outcomes, members=self.coordinators)
        await self.store.settle(partial(rule, key=key, seen=seen))
