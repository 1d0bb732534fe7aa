"""A worker's part in the repair of tables' files. See `tables.replicas`.

An original is served through the one fetch, as if it were a piece, once a coordinator has had it
offered.
"""

import asyncio
import os
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import ChunkError, Crashed, Fenced, OutOfMemory, Unavailable
from foresum.model.pieces import Lease, Piece, PiecesMissing, Replicate
from foresum.model.table import Chunk
from foresum.pieces import LocalPiece
from foresum.pieces.serving import PlainPiece
from foresum.tables import Findings, Inspect, inspect
from foresum.tables.inspection import content_of, needs_content
from foresum.tables.replicas import (
    LEASE,
    InspectReplicas,
    LabelReplicas,
    LendReplica,
    ListReplicas,
    MakeReplica,
    Offer,
    Prove,
    RemoveReplicas,
    Replica,
)
from foresum.tables.stores import storage
from foresum.wire import Handlers, Link
from foresum.worker.host import WorkerHost
from foresum.worker.sources.shelf import Shelf

OFFER_SECONDS = 3600.0


def handlers(host: WorkerHost, shelf: Shelf) -> Handlers:
    offers: dict[str, tuple[PlainPiece, asyncio.TimerHandle]] = {}
    in_charge: Link | None = None

    def find(lease: Lease, id: str) -> LocalPiece | PlainPiece:
        try:
            is_hidden = id in shelf.rotten and id in offers
            return offers[id][0] if is_hidden else host.pieces.store.of(lease).open(id)
        except PiecesMissing:
            if offered := offers.get(id):
                return offered[0]
            raise

    async def offer(_: Link, order: Offer) -> None:
        chunk, path = order.chunk, host.data / order.chunk.path
        stamp = await asyncio.to_thread(_prove, path, chunk)
        await asyncio.to_thread(shelf.check, chunk.piece)
        if chunk.piece in offers:
            offers[chunk.piece][1].cancel()
        expiry = asyncio.get_running_loop().call_later(OFFER_SECONDS, offers.pop, chunk.piece)
        read = partial(_read, path, stamp)
        offers[chunk.piece] = PlainPiece(Piece(chunk.piece, chunk.size, 0), read), expiry

    async def make(_: Link, order: MakeReplica) -> None:
        call = Replicate(LEASE, order.chunk.piece, order.sources)
        is_here = shelf.pieces.path(call.id).parent.exists()
        is_rotten = is_here and not await asyncio.to_thread(shelf.check, call.id)
        await host.pieces.replicate(call, partial(_accept, order), replaces=is_rotten)
        shelf.rotten.discard(call.id)
        await asyncio.to_thread(shelf.label, {call.id: order.label} if order.label else {})

    def prove(chunk: Chunk) -> None:
        if host.name not in chunk.replicas:
            _prove_original(host.data / chunk.path, chunk)
        elif not shelf.check(chunk.piece):
            raise ChunkError(f"the replica of {chunk.path} is damaged or gone", chunk.id)

    async def stock(link: Link, order: ListReplicas) -> list[Replica]:
        nonlocal in_charge
        in_charge = link if order.is_in_charge else in_charge
        return await asyncio.to_thread(shelf.stock, order.family, order.with_removed)

    async def remove(link: Link, order: RemoveReplicas) -> None:
        if link is not in_charge and "surplus" in order.reasons.values():
            raise Fenced("another coordinator has since counted on these replicas")
        await asyncio.to_thread(shelf.remove, order.reasons)

    async def inspect_replicas(_: Link, call: InspectReplicas) -> Findings:
        files = {
            path: shelf.pieces.path(id).absolute()
            for path, id in zip(call.order.paths, call.ids, strict=True)
            if await asyncio.to_thread(shelf.check, id)
        }
        with suppress(Crashed, OutOfMemory):
            return await host.background(_inspect, call.order, files, urgent_for="replicas")
        return Findings([], {})

    host.pieces.server.openers["table"] = find
    return {
        Offer: offer,
        MakeReplica: make,
        LendReplica: lambda _, order: asyncio.to_thread(shelf.lend, order),
        Prove: lambda _, order: asyncio.to_thread(prove, order.chunk),
        ListReplicas: stock,
        LabelReplicas: lambda _, order: asyncio.to_thread(shelf.label, order.labels),
        RemoveReplicas: remove,
        InspectReplicas: inspect_replicas,
    }


def _inspect(engine: Engine, order: Inspect, files: dict[str, Path]) -> Findings:
    """Each is linked to under its file's path, which says how it is read."""
    with TemporaryDirectory() as name:
        for path, replica in files.items():
            (link := Path(name, path)).parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(replica)
        engine.allow([*files.values(), *(Path(name, path) for path in files)])
        return inspect(engine, replace(order, paths=list(files)), Path(name))


def has_rotted(path: Path, chunk: Chunk) -> bool:
    """Whether an original has other bytes, or unreadable ones, though nobody has touched it."""
    try:
        _prove_original(path, chunk)
    except ChunkError:
        with suppress(OSError):
            return path.stat().st_ctime_ns in chunk.stamps
    except Unavailable:
        pass
    return False


def _prove_original(path: Path, chunk: Chunk) -> None:
    """One that is missing is not damaged. It may be back in a moment, and surveys tell if not."""
    try:
        _read_through(path, chunk)
    except ChunkError as error:
        if isinstance(error.__cause__, FileNotFoundError):
            raise Unavailable(str(error)) from error
        raise


def _read_through(path: Path, chunk: Chunk) -> None:
    """A disk may have failed under a file whose change time is as it was."""
    if needs_content(chunk.path, chunk.size) and not chunk.content:
        raise Unavailable(f"{chunk.path} has yet to be hashed, so nothing proves its middle")
    _prove(path, chunk)
    with storage.blame(chunk.path, chunk.id):
        _compare(path, chunk)
        found = storage.fingerprint(path, chunk.fingerprint.endswith(storage.GROWN))
        if not chunk.fingerprint.startswith(found):
            raise ValueError(storage.CHANGED)


def _compare(path: Path, chunk: Chunk) -> None:
    """A large file's fingerprint leaves out its middle."""
    if chunk.content and content_of(path) != chunk.content:
        raise ValueError(storage.CHANGED)


def _prove(path: Path, chunk: Chunk) -> int:
    with storage.blame(chunk.path, chunk.id):
        return storage.check(str(path), chunk)


def _read(path: Path, stamp: int, start: int, end: int) -> bytes:
    with suppress(OSError), path.open("rb") as file:
        data = os.pread(file.fileno(), end - start, start)
        if len(data) == end - start and os.fstat(file.fileno()).st_ctime_ns == stamp:
            return data
    raise PiecesMissing("the file has changed or gone since it was offered")


def _accept(order: MakeReplica, draft: Path) -> bool:
    if order.made is not None:
        os.utime(draft, (order.made, order.made))
    return order.label is None or _is_sound(order.chunk, draft)


def _is_sound(chunk: Chunk, path: Path) -> bool:
    with suppress(ValueError):
        storage.check(str(path), replace(chunk, stamps=(path.stat().st_ctime_ns,)))
        _compare(path, chunk)
        return True
    return False
