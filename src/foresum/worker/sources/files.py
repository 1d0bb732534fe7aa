"""A worker's share in adding or refreshing a table: it lists, inspects and reads files.

Someone is waiting for most of these, so they are urgent. Each folder's work has an account of its
own in the queue, so a busy table holds up no other. Listing is in `watches`.

A file is hashed whole only once for each change time, however many coordinators ask or give up.

A file can crash the library that reads it. So a batch whose executor dies is inspected again file
by file, to find the one to blame.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path
from typing import TypeVar

import pyarrow as pa
from async_lru import alru_cache
from msgspec.structs import replace

from foresum.engine import BATCH_ROWS, Engine, quote
from foresum.model.errors import Crashed, OutOfMemory, Unavailable
from foresum.model.table_files import ListFolder, SweepFolder
from foresum.model.unload import (
    AddSnapshot,
    CloseStaging,
    FindMount,
    OpenStaging,
    PlaceFiles,
    PrepareFiles,
)
from foresum.scan.source import ChunkSource
from foresum.tables import (
    ON_WORKERS,
    Findings,
    Hashed,
    HashWhole,
    Inspect,
    ReadWhole,
    hash_whole,
    inspect,
)
from foresum.tables.erased import Identify, identify_all
from foresum.tables.inspection import holdable
from foresum.tables.lakes.deletes import ReadDeletes, read_deletes
from foresum.tables.replicas import BeginsWith, FindWitnessed, ForgetWitnessed, Recall, Trace
from foresum.tables.sources.finding import FindFiles, find_files
from foresum.tables.sources.mounts import CheckFolders, FindFilled, check_folders, find_filled
from foresum.tables.sources.scrubbing import Scrub, scrub
from foresum.tables.sources.watching import Look, Seen
from foresum.tables.stores import s3, storage
from foresum.tables.stores.holding import HOLDINGS, HoldFiles, Holdings, Loan
from foresum.unload.committing import close_staging, open_staging, place_files, prepare_files
from foresum.unload.table_folders import add_snapshot, list_folder, sweep_folder
from foresum.unload.volumes import find_mount
from foresum.wire import WHILE_ALIVE, Handlers, Link, Ping
from foresum.worker.host import WorkerHost
from foresum.worker.sources.holder import Holder
from foresum.worker.sources.watches import Watches
from foresum.worker.sources.witness import Witness, begins_with

T = TypeVar("T")

HASHES = 1 << 14


def handlers(host: WorkerHost) -> Handlers:
    witness, holder = Witness(host.name, host.data, host.folder), Holder(host.data, host.folder)
    watches = Watches(host.name, host.data, witness.note)

    async def look(link: Link, order: Look) -> Seen:
        seen = await watches.look(link, order)
        if HOLDINGS.is_asked and not seen.is_whole:  # jobs are losing files, and these may be next
            await holder.hold(HoldFiles(list(holdable(seen.files).values()), is_asked=False))
        return seen

    def run(path: str, function: Callable[..., T], *args: object) -> Awaitable[T]:
        return host.background(function, *args, urgent_for=f"files in {path.rpartition('/')[0]}")

    def read(
        path: str, order: Inspect | Identify, function: Callable[..., T], *args: object
    ) -> Awaitable[T]:
        account = "" if order.gives_way else f"files in {path.rpartition('/')[0]}"
        return host.background(
            function, *args, order, host.data, reads=order.reads, urgent_for=account
        )

    @alru_cache(maxsize=HASHES)
    async def hash_once(path: str, _: tuple[int, int]) -> Hashed:
        return await host.background(_call, hash_whole, path, host.data, urgent_for="hashing")

    async def hash_now(path: str) -> Hashed:
        with storage.blame(path):
            status = await asyncio.to_thread((host.data / path).stat)
        return await hash_once(path, (status.st_ino, status.st_ctime_ns))

    async def inspect_held(order: Inspect) -> Findings:
        """Its files may go before their turn."""
        own, keys = Holdings(), list(holdable(order.listed.values()).values())
        opening = asyncio.ensure_future(
            asyncio.to_thread(own.hold, HoldFiles(keys), host.data, host.folder)
        )
        try:
            await asyncio.shield(opening)
            loan = own.loan_with(HOLDINGS, keys)
            found = await read(min(order.paths, default=""), order, _inspect, loan)
        finally:
            opening.add_done_callback(lambda _: own.let_go())
        if order.source.startswith(ON_WORKERS):  # no listing may have had their stamps
            files = [file for group in found.groups for file in group.files]
            await asyncio.to_thread(witness.note, files)
        return found

    async def inspect_all(order: Inspect, is_retry: bool = False) -> Findings:
        try:
            return await inspect_held(order)
        except (Crashed, OutOfMemory) as error:
            if is_retry:
                return Findings([], {path: f"cannot read {path}: {error}" for path in order.paths})
        each = [await inspect_all(replace(order, paths=[path]), True) for path in order.paths]
        problems = {path: why for found in each for path, why in found.problems.items()}
        groups = [group for found in each for group in found.groups]
        flaws = {path: flaw for found in each for path, flaw in found.flaws.items()}
        rowless = [path for found in each for path in found.rowless]
        copied = sorted({path for found in each for path in found.copied})
        return Findings(groups, problems, rowless, copied, flaws)

    def read_whole(order: ReadWhole) -> Awaitable[pa.Table]:
        source = host.source.holding((loan := HOLDINGS.loan) and loan._replace(is_eager=True))
        return run(order.chunks[0].path, _read_whole, source, order)

    return {
        Look: look,
        Inspect: lambda _, order: inspect_all(order),
        CheckFolders: lambda _, order: asyncio.to_thread(check_folders, order, host.data),
        FindFiles: lambda _, order: asyncio.to_thread(find_files, order, host.data),
        FindFilled: lambda _, order: asyncio.to_thread(find_filled, order, host.data),
        FindWitnessed: lambda _, order: asyncio.to_thread(witness.find, order),
        ForgetWitnessed: lambda _, order: asyncio.to_thread(witness.forget, order),
        Recall: lambda _, order: asyncio.to_thread(witness.recollection.find, order.sizes),
        BeginsWith: lambda _, order: asyncio.to_thread(begins_with, order, host.data),
        Trace: lambda _, order: asyncio.to_thread(witness.trace, order),
        Identify: lambda _, order: read("", order, _call, identify_all),
        Scrub: lambda _, order: host.background(_call, scrub, order, host.data, reads=order.reads),
        ReadDeletes: lambda _, order: run("deletes/", _call, read_deletes, order),
        OpenStaging: lambda link, order: _open_staging(link, order, host.data),
        PrepareFiles: lambda _, order: asyncio.to_thread(prepare_files, order, host.data),
        PlaceFiles: lambda _, order: asyncio.to_thread(place_files, order),
        CloseStaging: lambda _, order: asyncio.to_thread(close_staging, order),
        AddSnapshot: lambda _, order: asyncio.to_thread(add_snapshot, order),
        FindMount: lambda _, order: asyncio.to_thread(find_mount, order),
        ListFolder: lambda _, order: asyncio.to_thread(list_folder, order),
        SweepFolder: lambda _, order: asyncio.to_thread(sweep_folder, order),
        HoldFiles: lambda _, order: holder.hold(order),
        HashWhole: lambda _, order: hash_now(order.path),
        ReadWhole: lambda _, order: read_whole(order),
    }


def _call(_: Engine, function: Callable[..., T], *args: object) -> T:
    return function(*args)


def _inspect(engine: Engine, loan: Loan | None, order: Inspect, folder: Path) -> Findings:
    engine.allow(folder / path for path in order.paths if not s3.is_url(path))
    return inspect(engine, order, folder, loan)


def _read_whole(engine: Engine, source: ChunkSource, order: ReadWhole) -> pa.Table:
    names = [column.name for column in order.layout.columns]
    with source.open(engine, order.layout, order.chunks, names) as rows:
        sql, parts, size = f"SELECT {', '.join(map(quote, names))} FROM {rows.sql}", [], 0
        with closing(engine.stream(sql, BATCH_ROWS, **rows.tables)) as pieces:  # type: ignore[type-var]
            for piece in pieces:
                parts.append(piece)
                if (size := size + piece.nbytes) > order.most_bytes:
                    return pa.table({})
        return pa.concat_tables(parts)


async def _open_staging(link: Link, order: OpenStaging, data: Path) -> str:
    """If this worker was paused, its caller may have given up, and had the staging removed."""
    volume = await asyncio.to_thread(open_staging, order, data)
    try:
        await link.call(Ping(), type(None), WHILE_ALIVE)
    except Unavailable:
        await asyncio.to_thread(close_staging, CloseStaging(order.destination))
        raise
    return volume
