"""Compares what a table says of its files' copies with what the workers have. It does no I/O.

A replica enters its chunk only once a worker has listed it. So whoever made it, and whatever failed
in between, the next reckoning takes it up.
"""

from collections import defaultdict
from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.pool.groups import Groups
from foresum.coordinator.pool.placement import Copy, staying
from foresum.coordinator.replicas.shares import Shares
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.synopses.placement import Site
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import (
    Replica,
    family_of,
    piece_of,
    wanted,
    with_chunks,
    with_holders,
    with_piece,
)
from foresum.tables.safety import Safety


@dataclass(frozen=True)
class Pool:
    sites: Mapping[str, Site]
    stocks: Mapping[str, Set[str]]
    """The ids of the replicas on each worker that has answered."""
    rotten: Mapping[str, Set[str]] = field(default_factory=dict)
    """By the id of a replica, the workers on which it is damaged."""
    speeds: Mapping[str, float] = field(default_factory=dict)
    """Of the workers that are staying."""
    spoilt: Mapping[str, Set[str]] = field(default_factory=dict)
    """By the id of a replica, the workers whose originals of its file are damaged."""

    @cached_property
    def keepers(self) -> dict[str, set[str]]:
        """The workers that have each of those."""
        found = defaultdict(set)
        for name, ids in self.stocks.items():
            for id in ids:
                found[id].add(name)
        return dict(found)


class Short(NamedTuple):
    """A file that is not safe."""

    chunk: Chunk
    sound: list[str]
    safety: Safety
    places: SourceState
    aside: Replica | None = None
    """One of its replicas, if no table has it."""
    is_awaited: bool = False
    """Whether a writer may be waiting for its copies."""
    group: tuple[str, ...] = ()
    """The workers to give them to. After a loss any will do, so that all share in the repair."""

    @property
    def extant(self) -> list[str]:
        """The holders that have anything of it, if only a damaged copy."""
        lost = self.places.lost
        return [name for name in self.chunk.holders if self.chunk.path not in lost.get(name, ())]

    def may_wait(self, pool: Pool) -> bool:
        """Whether it has all the copies that it ever had, on workers that are staying."""
        is_whole = len(staying(self.sound, pool.sites)) == len(self.chunk.holders)
        return is_whole and not self.chunk.replicas

    def can_take(self, name: str, held: list[str]) -> bool:
        """Whether a replica there would count, and help. None counts beside an original."""
        is_original = name in self.chunk.holders[: len(self.chunk.stamps)]
        return not is_original and self.safety.would_help(self.chunk, held, name)


@dataclass
class Reckoning:
    changed: dict[int, Chunk] = field(default_factory=dict)
    """The chunks whose holders are to be corrected, by id."""
    lost: list[Chunk] = field(default_factory=list)
    """Those of them whose last replicas went with their disks. Each now passes for an original on
    the same workers, so that surveys keep it as they keep any lost file."""
    regained: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By worker, the paths of the lost originals of which it now has a replica."""
    short: list[Short] = field(default_factory=list)
    extra: list[tuple[Copy, Chunk]] = field(default_factory=list)
    """These copies would give workers their shares."""
    spare: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By worker, the replicas that the table does not name and does not need."""
    witnesses: dict[str, tuple[Chunk, list[str]]] = field(default_factory=dict)
    """By the id of each of those, its chunk, and the holders whose copies make it spare."""
    rotten: dict[str, list[str]] = field(default_factory=dict)
    """As `SourceState.rotten` should be."""
    is_awaited: bool = False
    """Whether a writer may be waiting for some of the changes."""

    def is_urgent(self, table: Table, pool: Pool) -> bool:
        """Whether a job or a draining worker may be waiting for these changes."""
        if self.lost or self.regained or any(site.is_leaving for site in pool.sites.values()):
            return True
        return not all(
            staying(set(table.by_id[id].holders).intersection(new.holders), pool.sites)
            for id, new in self.changed.items()
        )


def reckon(
    entry: Entry,
    table: Table,
    places: SourceState,
    pool: Pool,
    settled: Set[str],
    failing: Set[str],
) -> Reckoning:
    """Only the copies of `settled` workers make another one spare. Those of `failing` workers, and
    originals that are no longer as the table has them, do not count."""
    found = Reckoning()
    if pool.spoilt:  # damage is noted by the id of a file's replicas, even before it has any
        plain_ids = ((c, piece_of(entry.name, c)) for c in table.chunks if not c.piece)
        found.changed = {c.id: replace(c, piece=id) for c, id in plain_ids if id in pool.spoilt}
        table = with_chunks(table, found.changed)
    family, named = family_of(entry.name), {chunk.piece: chunk for chunk in table.chunks}
    has_unnamed = any(id.startswith(family) and id not in named for id in pool.keepers)
    shares, groups, plain = Shares(table, pool.speeds), Groups(table, pool.sites, pool.speeds), []
    for id in sorted(named.keys() & {*pool.rotten, *pool.spoilt}):
        unsound = {*pool.rotten.get(id, ())}.difference(h for h, _, _ in named[id].copies)
        for name in sorted(unsound.union(pool.spoilt.get(id, ()))):
            found.rotten.setdefault(name, []).append(id)
    safety = Safety(pool.sites, replace(places, rotten=found.rotten), entry.copies, failing)
    for old in table.chunks:
        replicas, rotten = old.replicas, pool.rotten.get(old.piece, ())
        missing = {name for name in replicas if old.piece not in pool.stocks.get(name, {old.piece})}
        live = safety.counted(name for name in safety.sound(old) if name not in missing)
        is_short = bool(safety.lack(old, live))
        is_copied = old.piece or (has_unnamed and piece_of(entry.name, old) in pool.keepers)
        if not (is_short or is_copied):
            plain.append((old, live))
            continue
        is_exact = not is_short and len(live) == len(old.holders) == wanted(old, entry.copies)
        if is_exact and old.piece and pool.keepers.get(old.piece, set()).issubset(replicas):
            plain.append((old, live))  # as nearly all are
            continue
        chunk = with_piece(entry.name, old)
        unnamed = pool.keepers.get(chunk.piece, set()).difference(replicas)
        if is_short:
            unnamed = unnamed.difference(rotten)
            for name in [name for name in unnamed if old.path in places.lost.get(name, ())]:
                chunk = with_holders(chunk, [name])
                found.regained[name].add(old.path)
            new = with_holders(chunk, missing, unnamed.difference(chunk.holders))
            is_new = len(live) == len(old.holders)
            is_awaited = is_new and entry.is_announced
            found.is_awaited |= is_awaited and new.holders != old.holders
            if safety.lack(new, sound := safety.sound(new)):
                group = groups.of(old, wanted(old, entry.copies)) if is_new else ()
                found.short.append(Short(new, sound, safety, places, None, is_awaited, group))
        else:
            able = sorted(unnamed.difference(chunk.holders, rotten).union(set(live) & {*replicas}))
            needy = [name for name in able if shares.needs(name, old)]
            live.sort(key=lambda name: name in replicas and name not in needy)
            enough = safety.enough(old, [name for name in live if name in settled])
            kept = enough or pool.sites.keys() - missing
            new = with_holders(
                chunk, [n for n in replicas if n not in kept and n not in needy], needy
            )
            shares.note(old, new)
            if live == safety.enough(old, live) and not unnamed:
                plain.append((old, live))
            for name in unnamed.difference(needy) if enough else ():
                found.spare[name].add(chunk.piece)
                found.witnesses[chunk.piece] = chunk, enough
        if not new.holders:
            found.lost.append(new := replace(chunk, stamps=(0,) * len(chunk.holders)))
        if (new.holders, new.stamps) != (old.holders, old.stamps):
            found.changed[old.id] = new
    found.extra += shares.copies(plain, [name for name, site in pool.sites.items() if site.weight])
    return found
