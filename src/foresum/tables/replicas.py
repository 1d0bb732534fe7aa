"""Who holds a table's files, once the pool has made copies of its own.

An *original* is a file that a user has put on a worker's disk. A *replica* is a copy that the pool
keeps as a piece, in place of an original that was lost. Listings and surveys know only originals.
Replicas go when their file is deleted or rewritten, and outlive it only if its disks were lost.
"""

import re
import time
from collections.abc import Collection, Iterable, Mapping
from hashlib import blake2b
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from foresum.model.catalog.entry import SourceState
from foresum.model.codec import encode
from foresum.model.pieces import Lease
from foresum.model.table import POOL, Chunk, Table
from foresum.tables.inspection import Inspect
from foresum.tables.sources.listing import Listed
from foresum.tables.sources.mounts import notes_on
from foresum.tables.stores.storage import is_conclusive

LEASE = Lease("table", "all")
"""All replicas have one lease, as they outlive the lineage of a table that is purged."""
ID = re.compile(r"[0-9a-f]{16}-[0-9a-f]{24}(\.\w+)?")
"""A replica's. It gains the ending when it is removed."""
CALL_SECONDS, SLOWEST_BYTES_S = 30.0, 1e6

Reason = Literal["deleted", "replaced", "purged", "surplus"]
Fate = Literal["there", "deleted", "overwritten", "cleared", "unknown", "lost"]
"""Of an original that no table names, the surest first. The second and third have a witness. So has
one that is `cleared`, but an empty folder stands in for its own. One that is `lost` went with a
disk."""


class Home(Struct, frozen=True, array_like=True):
    """Where an original was, on one worker."""

    stamp: int
    folders: dict[str, int]
    """As in `SourceState.folders`, of those that lead to it."""


class Label(Struct, frozen=True, array_like=True):
    """It lies beside a replica, and names its file. It never says whether that file counts.

    The ledger has one too for each file of a dropped table, which alone has doubts or `forgotten`.
    """

    path: str
    fingerprint: str
    size: int
    homes: dict[str, Home]
    wanted: int
    is_passed_over: bool = False
    """Only 0.5.0 set this, on a replica that no table was to take back."""
    written: int = 0
    """Only 0.5.0 set this."""
    content: str = ""
    doubted_on: str = ""
    """A worker on which it may have been deleted, so that a table which takes it back is stale."""
    chunk: int | None = None
    counted: float = 0.0
    """The id of its chunk, and a coordinator's time at which a table had that. A file that comes
    back has another id, so its labels are later than any record of its end."""
    forgotten: dict[str, Home] = {}
    """The homes on forgotten workers."""
    is_doubted: bool = False
    """Whether its table had it in doubt, so that not even an original settles that."""
    is_missed: bool = False
    """Whether its table had said that an original was lost, or had vanished."""


class Replica(Struct, frozen=True, array_like=True):
    id: str
    label: Label | None = None
    made: float = 0.0
    """By the worker's clock."""
    is_rotten: bool = False
    size: int = 0

    @property
    def family(self) -> str:
        return self.id.partition("-")[0]

    @property
    def is_removed(self) -> bool:
        """If so, it is only kept a while for an operator to copy back."""
        return "." in self.id

    def outlives(self, knew_until: float | None) -> bool:
        """Whether its file counted after a restored record was written, which is then no proof."""
        counted = (self.label.counted if self.label else 0.0) or self.made
        return knew_until is not None and counted > knew_until

    @property
    def title(self) -> str:
        return f"{self.label.path} ({self.id})" if self.label else self.id


class Offer(Struct, frozen=True):
    """Has a worker serve its original to its peers as the chunk's piece. Raises `ChunkError`."""

    chunk: Chunk


class MakeReplica(Struct, frozen=True):
    """Has a worker fetch, check and keep the chunk's piece. It raises as `Replicate` does."""

    chunk: Chunk
    sources: dict[str, str]
    """Addresses by name."""
    label: Label | None
    """A replica that has none is copied all the same, and only its checksums vouch for it."""
    made: float | None = None
    """A copy of one that is set aside keeps its age, so that the same purges reach it."""


class LendReplica(Struct, frozen=True):
    """Has a worker copy one of its replicas, for a table of another name."""

    id: str
    new_id: str
    label: Label


class Prove(Struct, frozen=True):
    """Has a worker read its copy. Raises `ChunkError` unless that is sound."""

    chunk: Chunk


class FoundDamaged(Struct, frozen=True):
    """A worker tells a coordinator of an original of its own that has rotted."""

    name: str
    path: str


class ListReplicas(Struct, frozen=True):
    """The reply is a list of `Replica`."""

    family: str = ""
    with_removed: bool = False
    is_in_charge: bool = False
    """If so, no other coordinator's word on a surplus is taken from now on."""


class LabelReplicas(Struct, frozen=True):
    labels: dict[str, Label]


class RemoveReplicas(Struct, frozen=True):
    reasons: dict[str, Reason]


class InspectReplicas(Struct, frozen=True):
    """As the order, with these replicas in place of its paths."""

    order: Inspect
    ids: list[str]


class Trace(Struct, frozen=True):
    """Asks a worker for the `Fate` of each of these originals of its own."""

    labels: list[Label]
    tenancy: str


class FindWitnessed(Struct, frozen=True):
    """Asks a worker which of these files it saw deleted or replaced. The reply is a list."""

    stamps: dict[str, int]
    """By path."""
    away: list[str] = []
    """Those whose disks have been out of its sight."""
    in_place: dict[str, str] = {}
    """Those whose inodes and sizes are still there, so that they may not have been written. Each
    has the path at which that is."""


class Recall(Struct, frozen=True):
    """Asks a worker which of these files it has had, and no longer has. The reply is a list."""

    sizes: dict[str, int]
    """By path."""


class ForgetWitnessed(Struct, frozen=True):
    """Tells a worker that these files have outlived its copies, so it has not seen them end."""

    stamps: dict[str, int]
    sizes: dict[str, int] = {}
    """Both by path."""


class BeginsWith(Struct, frozen=True):
    """Asks a worker whether this file of its own begins with all the bytes of that chunk."""

    file: Listed
    chunk: Chunk


class HandOver(Struct, frozen=True):
    """A draining worker's call to a coordinator. It is answered once its synopses are elsewhere."""

    name: str


class HandOverFiles(Struct, frozen=True):
    """The same for its files, which is answered within about so many seconds, by `Handed`."""

    name: str
    seconds: float
    is_last: bool = False
    """Whether the worker is about to stop. Only such a proof keeps it from being absent."""


class Handed(Struct, frozen=True):
    left: str
    """Names the files that it would leave behind, if any."""
    is_final: bool
    count: int = 0
    """Of those that it must still wait for."""


class DrainEnded(Struct, frozen=True):
    """The last call of a worker that an operator has drained. A coordinator records it."""

    name: str
    left: str
    """As in `Handed`."""


class Adding(Struct, frozen=True):
    """Tells a worker that a table is being added over the workers' disks, or no longer is."""

    lineage: str
    source: str
    has_ended: bool = False


class IsHolder(Struct, frozen=True):
    """Asks any coordinator whether a table has files on that worker."""

    name: str


def wanted(chunk: Chunk, stated: int | None = None) -> int:
    """How many live copies it should have. Unless that is stated, as many as users have made."""
    return stated or max(chunk.wanted, len(set(disks(chunk).values())))


def disks(chunk: Chunk) -> dict[str, object]:
    """By holder, what tells its original from the others. Workers may see one and the same file."""
    return {h: (stamp, inode) if inode else h for h, stamp, inode in chunk.copies if h != POOL}


def copying_seconds(file: Chunk | Listed | Label) -> float:
    """At most."""
    return CALL_SECONDS + file.size / SLOWEST_BYTES_S


def label_of(chunk: Chunk, places: SourceState) -> Label:
    homes = {
        holder: Home(stamp, notes_on(chunk.path, places.folders.get(holder, {})))
        for holder, stamp, _ in chunk.copies
        if holder != POOL
    }
    facts = chunk.path, chunk.fingerprint, chunk.size, homes, wanted(chunk)
    return Label(*facts, content=chunk.content, chunk=chunk.id, counted=time.time())


def record_of(chunk: Chunk, places: SourceState, live: Collection[str] = ()) -> Label:
    """For the ledger, as its table ends. Nobody will then watch its originals on `live` workers."""
    label = label_of(chunk, places)
    forgotten = {
        name: Home(then.originals[chunk.id][0], notes_on(chunk.path, then.folders))
        for name, then in places.given_up.items()
        if chunk.id in then.originals and not then.is_disk
    }
    doubted_on = places.doubted.get(chunk.id) or min(label.homes.keys() & live, default="")
    is_doubted = chunk.id in places.doubted
    label = replace(label, doubted_on=doubted_on, forgotten=forgotten, is_doubted=is_doubted)
    return replace(label, is_missed=any(chunk.path in places.lost.get(h, ()) for h in label.homes))


def family_of(table: str) -> str:
    """How the ids of the replicas of tables of this name begin, up to a hyphen."""
    return blake2b(table.lower().encode(), digest_size=8).hexdigest()


def piece_of(table: str, chunk: Chunk) -> str:
    """The id that its replicas have, or would be given. A rewrite changes at least the stamps."""
    if chunk.piece:
        return chunk.piece
    facts = encode((chunk.path, chunk.fingerprint, chunk.stamps))
    return f"{family_of(table)}-{blake2b(facts, digest_size=12).hexdigest()}"


def pieces_of(table: Table) -> dict[str, Chunk]:
    return {piece_of(table.name, chunk): chunk for chunk in table.chunks}


def with_piece(table: str, chunk: Chunk) -> Chunk:
    """The chunk with its replicas' id fixed, as it must be before its holders change. A replica
    that the table has yet to name would otherwise pass for a stray, and it may be the last copy."""
    return replace(chunk, piece=piece_of(table, chunk))


def with_holders(chunk: Chunk, without: Collection[str], replicas: Iterable[str] = ()) -> Chunk:
    """The chunk without the copies of some workers, and with more replicas of its `piece`."""
    originals = [copy for copy in chunk.copies if copy[0] != POOL and copy[0] not in without]
    names = [holder for holder, _, _ in originals]
    names += sorted({*chunk.replicas, *replicas}.difference(without, names))
    inodes = tuple(inode for _, _, inode in originals)
    return replace(
        chunk,
        holders=tuple(names),
        stamps=tuple(stamp for _, stamp, _ in originals),
        inodes=inodes if any(inodes) else (),
        wanted=wanted(chunk) if wanted(chunk) > len(originals) else 0,
    )


def with_original(chunk: Chunk, holder: str, file: Listed) -> Chunk:
    chunk = with_holders(chunk, [holder])
    return replace(
        chunk,
        holders=(holder, *chunk.holders),
        stamps=(file.stamp, *chunk.stamps),
        inodes=(file.inode, *(chunk.inodes or [0] * len(chunk.stamps))),
    )


def with_chunks(table: Table, changed: Mapping[int, Chunk]) -> Table:
    return replace(table, chunks=[changed.get(c.id, c) for c in table.chunks]) if changed else table


def relocated(chunks: list[Chunk], newer: Table) -> list[Chunk]:
    """The same chunks, with the copies of their files that a later table knows of."""

    def is_same(old: Chunk, new: Chunk) -> bool:
        return old.fingerprint == new.fingerprint and (
            is_conclusive(old.path, old.size)
            or not set(old.stamps).isdisjoint(new.stamps)
            or piece_of(newer.name, old) == new.piece
        )

    return [
        replace(new, id=old.id, shape=old.shape)
        if old.holders and (new := newer.by_path.get(old.path)) and is_same(old, new)
        else old
        for old in chunks
    ]


def carried_over(before: Table, after: Table) -> Table:
    """What a survey made of `before`, with the replicas of the files whose bytes are the same."""
    changed = {}
    for chunk in after.chunks if before.is_local else ():
        if (old := before.by_path.get(chunk.path)) and old != chunk:
            old = old if old.holders == chunk.holders else with_piece(before.name, old)
            is_touched = bool(old.replicas and old.content) and old.content == chunk.content
            is_same = old.id == chunk.id or (is_touched and old.fingerprint == chunk.fingerprint)
            piece, replicas = (old.piece, old.replicas) if is_same else ("", ())
            new = replace(chunk, wanted=wanted(old), piece=piece)
            changed[chunk.id] = with_holders(new, (), replicas)
    return with_chunks(after, changed)


def written_to(table: Table, places: SourceState, workers: set[str]) -> set[str]:
    """Those that may gain a file, as they have had an original or the source's folder."""
    return workers & {*places.loners, *places.with_folder, *last_homes(table, ())}


def last_homes(table: Table, live: Collection[str]) -> set[str]:
    """The workers with an original of which no live one has another."""
    homes = {chunk.holders[: len(chunk.stamps)] for chunk in table.chunks}
    return {name for names in homes if not any(n in live for n in names) for name in names}


def orphans(table: Table, live: Collection[str]) -> list[Chunk]:
    """The chunks that have replicas, and no original on a live worker."""
    replicated = (chunk for chunk in table.chunks if chunk.replicas)
    return [c for c in replicated if not any(holder in live for holder, _, _ in c.copies)]
