"""Who holds a table's files, once the pool has made copies of its own.

An *original* is a file that a user has put on a worker's disk. A *replica* is a copy that the pool
keeps as a piece, in place of an original that was lost. Listings and surveys know only originals.
Replicas go when their file is deleted or rewritten, and outlive it only if its disks were lost.
"""

from collections.abc import Collection, Iterable, Mapping, Set
from hashlib import blake2b

from msgspec import Struct
from msgspec.structs import replace

from foresum.model.codec import encode
from foresum.model.pieces import Lease
from foresum.model.table import POOL, Chunk, Table

LEASE = Lease("table", "all")
"""All replicas have one lease, as they outlive the lineage of a table that is purged."""


class Offer(Struct, frozen=True):
    """Has a worker serve its original to its peers as the chunk's piece. Raises `ChunkError`."""

    chunk: Chunk


class MakeReplica(Struct, frozen=True):
    """Has a worker fetch, check and keep the chunk's piece. It raises as `Replicate` does."""

    chunk: Chunk
    sources: dict[str, str]
    """Addresses by name."""


class ListRotten(Struct, frozen=True):
    """The reply is the ids of the worker's replicas that it has found to be damaged."""


class HandOver(Struct, frozen=True):
    """A draining worker's call to a coordinator. It is answered once that worker may leave."""

    name: str


class IsHolder(Struct, frozen=True):
    """Asks any coordinator whether a table has files on that worker."""

    name: str


def wanted(chunk: Chunk, stated: int | None = None) -> int:
    """How many live copies it should have. Unless that is stated, as many as users have made."""
    return stated or max(chunk.wanted, len(chunk.stamps))


def family_of(table: str) -> str:
    """How the ids of the replicas of tables of this name begin, up to a hyphen."""
    return blake2b(table.lower().encode(), digest_size=8).hexdigest()


def piece_of(table: str, chunk: Chunk) -> str:
    """The id that its replicas have, or would be given. A rewrite changes at least the stamps."""
    if chunk.piece:
        return chunk.piece
    facts = encode((chunk.path, chunk.fingerprint, chunk.stamps))
    return f"{family_of(table)}-{blake2b(facts, digest_size=12).hexdigest()}"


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


def with_chunks(table: Table, changed: Mapping[int, Chunk]) -> Table:
    return replace(table, chunks=[changed.get(c.id, c) for c in table.chunks]) if changed else table


def relocated(chunks: list[Chunk], newer: Table) -> list[Chunk]:
    """The same chunks, with the copies that a later version of their table knows of."""
    return [
        replace(new, shape=old.shape) if (new := newer.by_id.get(old.id)) and new.holders else old
        for old in chunks
    ]


def carried_over(before: Table, after: Table) -> Table:
    """What a survey made of `before`, with the replicas of the chunks that it kept."""
    changed = {}
    for chunk in after.chunks if before.is_local else ():
        if (old := before.by_path.get(chunk.path)) and old != chunk:
            old = old if old.holders == chunk.holders else with_piece(before.name, old)
            piece, replicas = (old.piece, old.replicas) if old.id == chunk.id else ("", ())
            new = replace(chunk, wanted=wanted(old), piece=piece)
            changed[chunk.id] = with_holders(new, (), replicas)
    return with_chunks(after, changed)


def orphans(table: Table, live: Collection[str]) -> list[Chunk]:
    """The chunks that have replicas, and no original on a live worker."""
    replicated = (chunk for chunk in table.chunks if chunk.replicas)
    return [c for c in replicated if not any(holder in live for holder, _, _ in c.copies)]


def count_short(
    table: Table, stated: int | None, live: Set[str], lost: Mapping[str, Collection[str]]
) -> tuple[int, int]:
    """How many of its files have too few copies on live workers, and how many have none."""
    counts = [
        (sum(h in live and c.path not in lost.get(h, ()) for h in c.holders), wanted(c, stated))
        for c in table.chunks
    ]
    return sum(had < goal for had, goal in counts), sum(not had for had, _ in counts)
