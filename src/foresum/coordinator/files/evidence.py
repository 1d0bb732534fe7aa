"""Gathers what `lifecycle` decides by: each changed path's record, and the facts about it.

Every call to a worker that a decision needs is made here, and nothing is decided. A copy is read
only if its bytes matter: it may be an ended file, or may stand in for one that is out of sight.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass, field
from itertools import chain
from math import inf

import numpy as np
from cachetools import TTLCache

from foresum.coordinator.files import forgetting, former_homes, losses, set_aside, tombstones
from foresum.coordinator.files.forgetting import bookmark_of
from foresum.coordinator.files.former_homes import Originals
from foresum.coordinator.files.lifecycle import UNREAD, Facts, Fate, Record
from foresum.coordinator.files.listings import (
    UNKNOWN_LISTING,
    Differences,
    Listings,
    Looks,
    as_listings,
    differences,
)
from foresum.coordinator.files.source_state import was_struck
from foresum.coordinator.files.tombstones import Tombstone, has_same_bytes, key_of
from foresum.coordinator.files.worker_calls import CALL_SECONDS, ask_each, process_of, stint_of
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import UNWITNESSED, SourceState
from foresum.model.messages.api import NO_WAIVER, Waiver
from foresum.model.table import POOL, Chunk, Table
from foresum.tables import SHARED, Findings, Listed
from foresum.tables.erased import Identify, Screen, matching
from foresum.tables.replicas import BeginsWith, FindWitnessed, Recall, copying_seconds
from foresum.tables.sources.listing import as_listed, matches
from foresum.tables.stores.storage import is_conclusive

Copy = tuple[str, str]
"""A holder and a path."""
READ_AT_ONCE = 32
COUNTED, ASIDE = "counted", "set aside"
"""They stand for the hashes of those files of a table, whichever of their hashes is known."""
_read: TTLCache[tuple[str, Listed], Chunk] = TTLCache(1 << 16, 3600.0)
"""A copy that is left out is judged again by every survey, and must not be read by each."""


@dataclass(frozen=True)
class Terms:
    """What a survey holds files to, besides the table's last version."""

    screen: Screen = field(default_factory=Screen)
    ended: tombstones.Rows = field(default_factory=tombstones.NO_ROWS.copy)
    waiver: Waiver = NO_WAIVER
    retention: float | None = None
    proves: bool = False
    """Whether footers are to be held to their rows now, as no sample will."""
    removed: Set[str] = frozenset()
    """Paths that are to end, as if the waiver removed them."""
    findings: dict[bytes, Findings] | None = None
    """If given, it keeps what inspections find, by worker and order, for another try."""

    is_restored: bool = False
    """Whether the ledger came from a backup, so that `ended` may lack some files."""

    @property
    def applied_screen(self) -> Screen:
        return Screen() if self.waiver.accept_erased else self.screen


@dataclass
class Evidence:
    """`gather` fills it in."""

    workers: Workers
    table: Table
    places: SourceState
    looks: Looks
    terms: Terms
    forgotten: set[str] | None = None
    """As in `Facts`."""
    elsewhere: Set[str] = frozenset()
    """As in `Facts`."""
    changes: dict[str, Differences] = field(default_factory=dict)
    former: Originals = field(default_factory=dict)
    checked: losses.Checked = field(default_factory=lambda: losses.Checked({}, {}, {}))
    fates: dict[str, dict[str, Fate]] = field(default_factory=dict)
    """By each path to be judged, and then by the holder of each original."""
    found: dict[str, dict[str, Listed]] = field(default_factory=dict)
    """Likewise, the other copies."""
    hidden: dict[str, dict[str, Fate]] = field(default_factory=dict)
    """As `fates`, of the copies that are set aside."""
    erased: set[Copy] = field(default_factory=set)
    """Those of them that a purge has erased, as far as they were read."""
    untraced: set[Copy] = field(default_factory=set)
    """Those whose tombstones, if they had any, were let go while their workers were away."""
    _recalled: set[Copy] = field(default_factory=set)
    """Those that have no tombstone, though another worker has had them and lacks them."""
    _hashes: dict[Copy, Chunk] = field(default_factory=dict)
    _ended: dict[str, list[Tombstone]] = field(default_factory=dict)

    async def gather(self, reads: bool = True) -> None:
        """Unless it `reads`, nothing is learnt of bytes, or of witnesses."""
        workers, table, places, looks = self.workers, self.table, self.places, self.looks
        self.former = await former_homes.returned(workers, table, places, looks.seen)
        await asyncio.to_thread(self._compare)
        is_short = any(self.changes[h].lost or seen.is_whole for h, seen in looks.seen.items())
        is_short = is_short or any(set_aside.missing(places, looks.seen).values())
        if table.chunks and (is_short or self.forgotten is not None):
            held, now = await asyncio.to_thread(self._listings)
            self.checked = await losses.check_folders(workers, looks, held, now, places)
        else:
            self.checked = await losses.note_folders(workers, looks, places.folders)
        await asyncio.to_thread(self._sort_originals)
        await self._sort_hidden(reads)
        if reads:
            inodes = (key_of(holder, file.inode) for holder, file in self._copies())
            keys = chain(self.found, inodes, map(bookmark_of, looks.seen))
            self._ended = await asyncio.to_thread(tombstones.at, self.terms.ended, keys)
            await self._ask_witnesses()
            await self._find_continued()
            await self._recall()
            await self._read_suspects()

    def of(self, path: str) -> tuple[Record, Facts]:
        chunk, found = self.table.by_path.get(path), self.found.get(path, {})
        hashes, ended = dict.fromkeys(found, UNREAD), dict[str, set[str]]()
        aside = self.places.aside_files.get(path)
        for holder, file in found.items():
            now = self._hashes.get((holder, path))
            if self.is_former(holder, file) or (now and chunk and has_same_bytes(chunk, now)):
                hashes[holder] = COUNTED
                continue
            if now and aside and has_same_bytes(aside, now):
                hashes[holder] = ASIDE
                continue
            hashes[holder] = now.content or now.fingerprint if now else UNREAD
            stones = [stone for stone in self._ended.get(path, ()) if now and stone.is_of(now)]
            marks = self._marks_of(holder, file)
            is_marked = any(mark.is_at(path) or (now and mark.is_of(now)) for mark in marks)
            is_known = stones or is_marked or (now and was_struck(self.places, file))
            is_known = is_known or (holder, path) in self._recalled
            if not is_known and self._is_untraced(holder, path):
                self.untraced.add((holder, path))
            if is_known or (holder, path) in self.untraced:
                hashes[holder] = hashes[holder] or holder
                ended[hashes[holder]] = self._witnesses(stones, found)
        record, waiver = Record(ended=ended), self.terms.waiver
        if aside:
            record = Record(None, set(aside.replicas), "", ended, ASIDE)
        if chunk:
            record = Record(
                COUNTED, set(chunk.replicas), self.places.doubted.get(chunk.id, ""), ended
            )
        is_erased = waiver.accept_erased and any((h, path) in self.erased for h in found)
        return record, Facts(
            self.fates[path],
            hashes,
            self._expired(path),
            self._away(path),
            removes=path in self.terms.removed or matches(path, waiver.remove),
            accepts=is_erased or matches(path, waiver.accept),
            on_doubt="remove" if waiver.remove_doubted else "keep" if waiver.keep_doubted else None,
            forgotten=self.forgotten,
            sets_aside=matches(path, waiver.set_aside),
            hidden=self.hidden.get(path, {}),
            elsewhere=self.elsewhere,
        )

    @property
    def recalled(self) -> list[Chunk]:
        """The files that are to have tombstones, as workers have stood in for those."""
        return [self._hashes[copy] for copy in self._recalled if copy in self._hashes]

    def is_former(self, holder: str, file: Listed) -> bool:
        """Whether it is an original that was struck off, and is back just as it was."""
        known = self.former.get(holder, {}).get(file.path)
        return known is not None and known.is_like(file)

    def is_remade(self, holder: str, path: str) -> bool:
        """Whether an original went only with its folder. A replica may be named after that."""
        is_known = path in self.places.lost.get(holder, ())
        return path in (self.places.remade if is_known else self.checked.remade).get(holder, ())

    def why_missing(self, holder: str, path: str) -> str | None:
        """As in `SourceState.lost`, if that is to be remembered while the original is named."""
        known = self.places.lost.get(holder, {}).get(path)
        if top := known or self.checked.lost.get(holder, {}).get(path):
            return top
        return UNWITNESSED if self.fates[path].get(holder) in ("vanished", "overwritten") else None

    def _compare(self) -> None:
        table, waiver, seen = self.table, self.terms.waiver, self.looks.seen
        self.changes = {holder: differences(table, holder, seen[holder]) for holder in seen}
        for holder, own in self.changes.items():
            other = {*own.new, *own.changed}
            for file in (file for file in seen[holder].files if file.path in other):
                self.found.setdefault(file.path, {})[holder] = file
        paths = {*self.found, *chain(*(own.gone for own in self.changes.values()))}
        doubted = self.places.doubted.keys() & table.by_id.keys()
        paths.update(*self.former.values(), (table.by_id[id].path for id in doubted))
        paths.update(table.by_path.keys() & self.terms.removed)
        absent = self.forgotten or set()
        globs = list(filter(None, [waiver.remove, waiver.set_aside]))
        for chunk in table.chunks if globs or absent else ():
            if any(matches(chunk.path, g) for g in globs) or not absent.isdisjoint(chunk.holders):
                paths.add(chunk.path)
        paths.update(set_aside.paths_in(self.places))
        self.fates = {path: {} for path in paths}

    def _listings(self) -> tuple[Listings, Listings]:
        """What the holders listed when the table was made, and what they list now."""
        held, now = as_listings(self.table), {}
        for holder, own in self.changes.items():
            touched = set(chain(*own))
            now[holder] = [file for file in held.get(holder, ()) if file.path not in touched]
            now[holder] += [self.found[path][holder] for path in own.new + own.changed]
            stamps, there = self.places.aside.get(holder, {}), self.looks.seen[holder].aside
            hidden = {path: Listed(path, 0, stamp) for path, stamp in stamps.items()}
            held[holder] = [*held.get(holder, ()), *hidden.values()]
            now[holder] += [hidden[path] for path in there]
        return held, now

    async def _sort_hidden(self, asks_witnesses: bool) -> None:
        """As `_sort_originals`. One that has once been missed gets no witness."""
        places, checked, seen = self.places, self.checked, self.looks.seen
        missing, asked = set_aside.missing(places, seen), defaultdict[str, dict[str, int]](dict)

        def end(holder: str, path: str) -> Fate:
            return "overwritten" if self._found_at(holder, path) else "deleted"

        for holder, path in ((h, path) for h, stamps in places.aside.items() for path in stamps):
            fate: Fate = "vanished"
            if holder not in seen or path in checked.missed.get(holder, ()):
                fate = "unseen"
            elif path not in missing[holder]:
                fate = "intact"
            elif any(path in at.get(holder, ()) for at in (places.aside_missed, checked.lost)):
                fate = "lost"
            elif holder == SHARED:
                fate = end(holder, path)
            elif asks_witnesses:
                asked[holder][path] = places.aside[holder][path]
            self.hidden.setdefault(path, {})[holder] = fate
        asks = [(FindWitnessed(stamps), [holder], CALL_SECONDS) for holder, stamps in asked.items()]
        for holder, paths in zip(asked, await ask_each(self.workers, asks, list[str]), strict=True):
            for path in paths:
                self.hidden[path][holder] = end(holder, path)

    def _originals(self, path: str) -> dict[str, Listed]:
        """As they were last listed, with the former ones whose disks are back."""
        chunk = self.table.by_path.get(path)
        own = {holder: files[path] for holder, files in self.former.items() if path in files}
        own |= as_listed(chunk) if chunk else {}
        return {holder: file for holder, file in own.items() if holder != POOL}

    def _sort_originals(self) -> None:
        """An original that is not as it was has vanished, until a witness or its bytes say more."""
        gone = {holder: set(own.gone) for holder, own in self.changes.items()}

        def fate(holder: str, old: Listed) -> Fate:
            path, checked = old.path, self.checked
            is_missed = path in checked.missed.get(holder, ())
            if holder not in gone or (is_missed and holder != SHARED):
                return "unseen"  # a later listing will show what is there
            new = self._found_at(holder, path)
            if not (new or path in gone[holder] or path in self.former.get(holder, ())):
                return "intact"
            known = self.places.lost.get(holder, {}).get(path)
            is_lost = known or is_missed or path in checked.lost.get(holder, ())
            if holder == SHARED:
                return "overwritten" if new else "lost" if is_lost else "deleted"
            has_others = len(self.table.by_path[path].holders) > 1  # or else it is lost
            is_unsure = known == UNWITNESSED or (has_others and self.is_remade(holder, path))
            return "lost" if is_lost and not is_unsure else "vanished"

        for path, fates in self.fates.items():
            fates |= {holder: fate(holder, old) for holder, old in self._originals(path).items()}

    async def _ask_witnesses(self) -> None:
        """Of a disk that a worker has been without, only the record on that disk can tell.

        A worker or a disk that is back with none of its files may just have been cleared.
        """
        stamps, records = defaultdict[str, dict[str, int]](dict), self.places.given_up
        in_place = defaultdict[str, dict[str, str]](dict)
        inodes = {(holder, file.inode, file.size): file.path for holder, file in self._copies()}
        cleared = {h: files for h, files in self.former.items() if not self._has_any(h, files)}
        lost = self.places.lost, self.checked.lost, cleared
        for holder, old in self._vanished():
            is_known = any(old.path in at.get(holder, ()) for at in lost)
            is_known = is_known or holder in self.places.unwatched
            if (
                not ((new := self._found_at(holder, old.path)) and old.is_like(new))
                and not is_known
            ):
                stamps[holder][old.path] = old.stamp
                now = inodes.get((holder, old.inode, old.size)) if old.inode else None
                if now and (now == old.path or self._can_prove_rename(old.path, now)):
                    in_place[holder][old.path] = now
        away = {
            holder: list(files) for holder, files in self.former.items() if records[holder].is_disk
        }
        asks = [
            (FindWitnessed(own, away.get(holder, []), in_place[holder]), [holder], CALL_SECONDS)
            for holder, own in stamps.items()
        ]
        replies = await ask_each(self.workers, asks, list[str])
        for holder, paths in zip(stamps, replies, strict=True):
            for path in paths:
                self._end(holder, path)

    def _can_prove_rename(self, old: str, new: str) -> bool:
        """Whether `_find_continued` can, and there are replicas that a wrong guess would cost."""
        chunk = self.table.by_path[old]
        is_hashed = chunk.content or is_conclusive(chunk.path, chunk.size)
        return bool(chunk.replicas and is_hashed) and new not in self._ended

    async def _recall(self) -> None:
        """Of the new files that workers bring as they return."""
        known = self.table.by_path, self._ended
        copies = [
            (holder, file)
            for holder, file in (self._copies() if self.terms.is_restored else ())
            if self._has_been_away(holder) and not any(file.path in each for each in known)
        ]
        if order := copies and Recall({file.path: file.size for _, file in copies}):
            asks = [(order, [name], CALL_SECONDS) for name in self.workers.live]
            gone = set[str]().union(*await ask_each(self.workers, asks, list[str]))
            self._recalled = {(holder, file.path) for holder, file in copies if file.path in gone}

    async def _find_continued(self) -> None:
        """A file that has only grown, or been renamed, needs no witness: all its bytes are there.

        An earlier state of a disk gives the same inode to a new file, so the bytes must match.
        It also undoes renames, so a name at which those bytes have ended shows nothing.
        """
        vanished = self._vanished()
        inodes = {(holder, old.inode): old for holder, old in vanished if old.inode}
        pairs = [
            (holder, old.path, new)
            for holder, old in vanished
            if (new := self._found_at(holder, old.path)) and new.size > old.size
        ]
        for holder, new in self._copies() if inodes else ():
            old = inodes.get((holder, new.inode))
            if old and old.path != new.path and new.size >= old.size:
                chunk = self.table.by_path[old.path]
                if not any(stone.is_of(chunk) for stone in self._ended.get(new.path, ())):
                    pairs.append((holder, old.path, new))
        asks = [
            (BeginsWith(new, chunk), [holder], copying_seconds(chunk))
            for holder, path, new in pairs
            for chunk in [self.table.by_path[path]]
        ]
        replies = await ask_each(self.workers, asks, bool)
        for (holder, path, _), is_so in zip(pairs, replies, strict=True):
            if is_so:
                self._end(holder, path)

    def _end(self, holder: str, path: str) -> None:
        self.fates[path][holder] = "overwritten" if self._found_at(holder, path) else "deleted"

    async def _read_suspects(self) -> None:
        copies = [copy for copy in self._copies() if self._matters(*copy)]
        asides = (self.found.get(path, {}) for path in self.places.aside_files)
        await self._read({*copies, *(copy for own in asides for copy in own.items())})
        if len((screen := self.terms.screen).erased) and self._hashes:
            asked = matching(self._hashes.values())
            is_erased = np.isin(asked, screen.erased) & ~np.isin(asked, screen.departed)
            erased = set(asked[is_erased].tolist())
            own = ((copy, matching([now]).tolist()) for copy, now in self._hashes.items())
            self.erased = {copy for copy, digests in own if not erased.isdisjoint(digests)}

    def _matters(self, holder: str, file: Listed) -> bool:
        fates = self.fates[file.path]
        if "intact" in fates.values():
            return self.table.by_path[file.path].id in self.places.doubted
        if fates.get(holder) == "overwritten":
            return self._has_been_away(holder) or file.path in self.former.get(holder, ())
        if file.path in self.table.by_path:
            return not self.is_former(holder, file)
        is_marked = bool(self._marks_of(holder, file)) or was_struck(self.places, file)
        return is_marked or file.path in self._ended or (holder, file.path) in self._recalled

    def _is_untraced(self, holder: str, path: str) -> bool:
        bookmarks, stones = self._ended.get(bookmark_of(holder), ()), self._ended.get(path, ())
        return holder not in self.fates[path] and forgetting.may_hide(bookmarks, stones)

    def _marks_of(self, holder: str, file: Listed) -> list[Tombstone]:
        """An original that was away as its file ended may have grown since, or been renamed.

        Its inode tells so only at its worker's return, as it is then soon given out again.
        """
        if not (marks := self._ended.get(key_of(holder, file.inode))):
            return []
        is_back = self.places.digests.get(holder, UNKNOWN_LISTING) == UNKNOWN_LISTING
        is_back = is_back or file.path in self.places.pending.get(holder, ())
        return marks if is_back and holder not in self.fates[file.path] else []

    def _away(self, path: str) -> set[str]:
        """The holders that have been down or cut off since one that lacks it was last seen."""
        fates, places = self.fates[path], self.places
        gone = (holder for holder, fate in fates.items() if fate in ("deleted", "vanished"))
        since = min((places.absent_since.get(holder, inf) for holder in gone), default=inf)
        others = (holder for holder, fate in fates.items() if fate not in ("unseen", "deleted"))
        return {h for h in others if self._has_been_away(h) or places.restarts.get(h, 0) > since}

    async def _read(self, copies: Iterable[tuple[str, Listed]]) -> None:
        due = defaultdict[str, list[Listed]](list)
        for holder, file in copies:
            if known := _read.get((holder, file)):
                self._hashes[holder, file.path] = known
            else:
                due[holder].append(file)
        batches = [
            (holder, files[start : start + READ_AT_ONCE])
            for holder, files in due.items()
            for start in range(0, len(files), READ_AT_ONCE)
        ]
        asks = [
            (order, [holder] if holder else [], sum(map(copying_seconds, files)))
            for holder, files in batches
            for order in [Identify([f.path for f in files], reads=sum(f.size for f in files))]
        ]
        replies = await ask_each(self.workers, asks, list[Chunk])
        for (holder, _), chunks in zip(batches, replies, strict=True):
            for now in chunks:
                self._hashes[holder, now.path] = now
                if (file := self.found[now.path][holder]).stamp in now.stamps:
                    _read[holder, file] = now

    def _has_any(self, holder: str, originals: Mapping[str, Listed]) -> bool:
        """Of those, or of the originals that the table has named again."""
        if any(holder in chunk.holders[: len(chunk.stamps)] for chunk in self.table.chunks):
            return True
        inodes = {(file.inode, file.size) for file in originals.values() if file.inode}
        files = self.looks.seen[holder].files
        return any(file.path in originals or (file.inode, file.size) in inodes for file in files)

    def _found_at(self, holder: str, path: str) -> Listed | None:
        return self.found.get(path, {}).get(holder)

    def _copies(self) -> list[tuple[str, Listed]]:
        """Those found on workers' own disks."""
        return [copy for own in self.found.values() for copy in own.items() if copy[0] != SHARED]

    def _vanished(self) -> list[tuple[str, Listed]]:
        return [
            (holder, self._originals(path)[holder])
            for path, fates in self.fates.items()
            for holder, fate in fates.items()
            if fate == "vanished"
        ]

    def _expired(self, path: str) -> set[str]:
        """Each by its own worker's clock."""
        if (retention := self.terms.retention) is None:
            return set()
        stamps, seen = defaultdict[str, int](int), self.looks.seen
        for holder, file in *self._originals(path).items(), *self.found.get(path, {}).items():
            stamps[holder] = max(stamps[holder], file.stamp)
        return {h for h in stamps if h in seen and 0 < stamps[h] / 1e9 <= seen[h].clock - retention}

    def _witnesses(self, stones: list[Tombstone], holders: Collection[str]) -> set[str]:
        processes = {holder: process_of(self.workers, holder) for holder in holders}
        return {h for h in holders if any(stone.was_seen_by(processes[h]) for stone in stones)}

    def _has_been_away(self, holder: str) -> bool:
        return stint_of(self.workers, holder) != self.places.examined.get(holder)
