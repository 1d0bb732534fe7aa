"""The routes that read a job's snapshots.

The Python client takes manifests and pages as they are stored, so that the coordinator only
passes bytes along. For everyone else a snapshot is rendered: as JSON, singly or in a stream of
server-sent events whose ids are versions, or as a download of all its rows.
"""

import asyncio
import socket
import struct
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Annotated, Any

import msgspec
import numpy as np
import pyarrow as pa
from aiohttp import web
from aiohttp.abc import AbstractStreamWriter
from msgspec import Meta, Struct

from foresum.gateway.front import Front
from foresum.gateway.http.calls import (
    CALLER,
    FRONT,
    ask,
    binary,
    options_of,
    reply,
    session,
    while_waited_for,
)
from foresum.gateway.http.jobs import JOB
from foresum.gateway.queries import (
    STALL_SECONDS,
    WRITE_BYTES,
    QuerySession,
    chunk_list,
    packed_chunk_list,
)
from foresum.model.arrow.export import (
    AT_ONCE,
    MEDIA_TYPES,
    Exporter,
    Format,
    Prepared,
    to_json,
)
from foresum.model.arrow.spelling import to_python
from foresum.model.codec import decode, encode
from foresum.model.errors import Error, QueryError, Stale
from foresum.model.job import Progress
from foresum.model.messages.api import Failure
from foresum.model.messages.outlook import counted_from
from foresum.model.messages.service import (
    GetJob,
    GetPlan,
    GetStory,
    NextSnapshot,
    RunRecount,
    Stowed,
)
from foresum.model.snapshot import Manifest
from foresum.model.table import Table

VERSION = "{version:newest|[0-9]{1,9}}"
SMALL_WINDOW = 10_000
STREAMS = ("events", "download")
"""The routes that write their reply as they go."""
routes = web.RouteTableDef()
Count = Annotated[int, Meta(ge=0)]


class Waiting(Struct):
    after: Count = 0
    wait: Annotated[float, Meta(ge=0, le=60)] = 0


class Window(Struct):
    after: Count = 0
    offset: Count = 0
    limit: Annotated[int, Meta(ge=0, le=100_000)] = 1000


class OfStage(Struct):
    stage: Count = 0


class Download(Struct):
    format: Format = "arrow"
    allow_stale: bool = False


@routes.get(JOB + "/next")
async def next_manifest(request: web.Request) -> web.Response:
    asked = options_of(request, Waiting)
    id = request.match_info["id"]
    stowed, progress = await ask(
        request, NextSnapshot(request[CALLER], id, asked.after, asked.wait)
    )
    return binary(encode(await stored_update(request.app[FRONT], stowed, progress)))


async def stored_update(front: Front, stowed: Stowed | None, progress: Progress) -> dict[str, Any]:
    """The fields of an `Update`."""
    manifest = stowed and msgspec.Raw(await stowed.read(front.blob))
    is_whole = bool(stowed and not stowed.withholding)
    return {"progress": progress, "manifest": manifest, "is_whole": is_whole}


@routes.get(f"{JOB}/manifests/{VERSION}")
async def get_manifest(request: web.Request) -> web.Response:
    return binary(await _stored(request))


@routes.get(JOB + "/blobs/{blob}")
async def get_blob(request: web.Request) -> web.StreamResponse:
    id, blob = request.match_info["id"], request.match_info["blob"]
    return _InParts(*await session(request).blob(id, blob), "application/octet-stream")


class _InParts(web.StreamResponse):
    """It is written only once its handler has returned, as a later request may be the one to
    collect it: see `SlowCalls`."""

    def __init__(self, size: int, parts: AsyncIterator[memoryview], kind: str) -> None:
        super().__init__()
        self.content_type, self.content_length = kind, size
        self._parts = parts

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        is_due = not self.prepared and request.method != "HEAD"
        writer = await super().prepare(request)
        try:
            while is_due and (part := await anext(self._parts, None)):
                await _write(request, self, part)
        except Error as error:
            raise _cut(request, str(error)) from error
        return writer


@routes.get(JOB + "/chunks")
async def get_chunks(request: web.Request) -> web.Response:
    """Each new client asks for this, and it is far larger than a snapshot."""
    queries, id = session(request), request.match_info["id"]
    shown = await queries.table_version(id, request.query.get("version", ""))
    body = await packed_chunk_list(queries.front, shown, request.query.get("known", "").split(","))
    return web.Response(
        body=body, content_type="application/json", headers={"Content-Encoding": "gzip"}
    )


@routes.get(JOB + "/story")
async def get_story(request: web.Request) -> web.Response:
    queries, id = session(request), request.match_info["id"]
    story = await ask(request, GetStory(request[CALLER], id))
    chunks = await chunk_list(queries.front, await queries.table_version(id))
    paths = dict(zip(chunks.ids, chunks.paths, strict=True))
    columns = {name: to_python(story.chunks[name]) for name in story.chunks.column_names}
    return reply(columns | {"path": [paths[chunk] for chunk in columns["id"]]})


@routes.get(JOB + "/log")
async def get_log(request: web.Request) -> web.Response:
    return reply((await ask(request, GetStory(request[CALLER], request.match_info["id"]))).events)


@routes.get(JOB + "/plan")
async def get_plan(request: web.Request) -> web.Response:
    stage = options_of(request, OfStage).stage
    return reply(await ask(request, GetPlan(request[CALLER], request.match_info["id"], stage)))


@routes.post(JOB + "/recount")
async def recount(request: web.Request) -> web.Response:
    id, stage = request.match_info["id"], options_of(request, OfStage).stage
    task = RunRecount(request[CALLER], id, await request.read(), stage)
    return binary(await while_waited_for(request, ask(request, task)))


@routes.get(f"{JOB}/snapshots/{VERSION}")
async def get_snapshot(request: web.Request) -> web.StreamResponse:
    window, queries = options_of(request, Window), session(request)
    manifest = decode(await _stored(request), Manifest)
    make = partial(render, queries, manifest, window)
    if min(window.limit, manifest.num_rows - window.offset) <= SMALL_WINDOW:
        return web.Response(body=await make(), content_type="application/json")
    made = await queries.front.pages.rendered(queries.caller.user, make)
    return _InParts(*made, "application/json")


@routes.get(f"{JOB}/snapshots/{VERSION}/chunks")
async def get_chunk_states(request: web.Request) -> web.Response:
    queries, id = session(request), request.match_info["id"]
    manifest, paths = decode(await _stored(request), Manifest), {}
    for version in manifest.table_names:
        chunks = await chunk_list(queries.front, await queries.table_version(id, version))
        paths[version] = dict(zip(chunks.ids, chunks.paths, strict=True))
    stages = [
        {"name": each.name, "table": each.table, "sql": each.request.sql}
        | each.manifest.paths_by_state(paths)
        for each in manifest.stages
    ]
    return reply({**manifest.paths_by_state(paths), **({"stages": stages} if stages else {})})


@routes.get(f"{JOB}/snapshots/{VERSION}/rows", name="download")
async def download(request: web.Request) -> web.StreamResponse:
    asked = options_of(request, Download)
    manifest = decode(await _stored(request), Manifest)
    job = await ask(request, GetJob(request[CALLER], request.match_info["id"]))
    if manifest.stale and not (asked.allow_stale or job.request.allow_stale):
        raise Stale.of(manifest.stale, "add allow_stale=true")
    rows = (
        manifest.with_bounds(cells, always=job.request.stop_when_ready)
        async for cells in session(request).rows(manifest)
    )
    exporter, response = Exporter(asked.format), web.StreamResponse()
    response.content_type = MEDIA_TYPES[asked.format]
    if manifest.stale:
        response.headers["Foresum-Stale"] = "true"
    if manifest.aside:
        response.headers["Foresum-Set-Aside"] = str(sum(manifest.aside.values()))
    if manifest.absent:
        response.headers["Foresum-Absent"] = str(len(manifest.absent))
    piece: bytes | memoryview = b""
    write = partial(
        _write, request, response, require_access=session(request).keeping_access(job.id)
    )
    with suppress(Error, ConnectionError):
        async with _reset_unless_whole(request):
            await response.prepare(request)
            async for prepared in _prepared(rows, exporter):
                encoding = asyncio.to_thread(exporter.add, prepared)
                piece, _ = await asyncio.gather(encoding, write(piece))
            await write(piece)
            await write(exporter.finish())
    return response


@asynccontextmanager
async def _reset_unless_whole(request: web.Request) -> AsyncIterator[None]:
    """Over HTTP/1.0 only a close ends a reply, so a failure or a crash must reset instead."""
    if (transport := request.transport) is None:
        raise ConnectionResetError("the client has gone")
    linger = partial(
        transport.get_extra_info("socket").setsockopt, socket.SOL_SOCKET, socket.SO_LINGER
    )
    try:
        linger(struct.pack("ii", True, 0))
        yield
        async with asyncio.timeout(STALL_SECONDS):
            while transport.get_write_buffer_size():
                await asyncio.sleep(0.005)
        if not transport.is_closing():
            linger(struct.pack("ii", False, 0))
    except BaseException:
        transport.abort()
        raise


@routes.get(JOB + "/snapshots", name="events")
async def stream(request: web.Request) -> web.StreamResponse:
    window, resumed = options_of(request, Window), request.headers.get("Last-Event-ID", "0")
    if not (resumed.isascii() and resumed.isdigit() and len(resumed) < 10):
        raise QueryError("bad request: Last-Event-ID must be a version")
    await ask(request, GetJob(request[CALLER], request.match_info["id"]))
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    with suppress(ConnectionError):
        await response.prepare(request)
        try:
            async for event in _events(request, max(window.after, int(resumed)), window):
                await _write(request, response, event)
        except Error as error:
            await response.write(b"event: failure\ndata: %b\n\n" % to_json(Failure.of(error)))
    return response


async def _write(
    request: web.BaseRequest,
    response: web.StreamResponse,
    data: bytes | memoryview,
    require_access: Callable[[bool], Awaitable[None]] | None = None,
) -> None:
    """A client that has stopped reading is dropped, or it would hold its pages here for ever."""
    view = memoryview(data)
    try:
        for start in range(0, len(view), WRITE_BYTES):
            if require_access:
                await require_access(False)
            async with asyncio.timeout(STALL_SECONDS):
                await response.write(view[start : start + WRITE_BYTES])
    except TimeoutError:
        raise _cut(request, "the client has stopped reading") from None


def _cut(request: web.BaseRequest, why: str) -> ConnectionResetError:
    if request.transport:
        request.transport.abort()
    return ConnectionResetError(why)


async def _events(request: web.Request, after: int, window: Window) -> AsyncIterator[bytes]:
    queries = session(request)
    async for manifest, progress in queries.follow(request.match_info["id"], after):
        if manifest is not None:
            body = await render(queries, manifest, window)
            yield b"event: snapshot\nid: %d\ndata: %b\n\n" % (manifest.version, body)
        elif progress.state == "running":
            yield b"event: waiting\ndata: %b\n\n" % to_json(progress)
    yield b"event: end\ndata: %b\n\n" % to_json(progress)


async def _stored(request: web.Request) -> bytes:
    version = request.match_info["version"]
    number = None if version == "newest" else int(version)
    return await session(request).snapshot(request.match_info["id"], number)


async def _prepared(pieces: AsyncIterator[pa.Table], exporter: Exporter) -> AsyncIterator[Prepared]:
    loop, coming = asyncio.get_running_loop(), deque[asyncio.Future[Prepared]]()
    async for rows in pieces:
        coming.append(loop.run_in_executor(None, exporter.prepare, rows))
        if len(coming) > AT_ONCE:
            yield await coming.popleft()
    while coming:
        yield await coming.popleft()


async def render(queries: QuerySession, manifest: Manifest, window: Window) -> bytes:
    end = window.offset + window.limit
    cells = pa.concat_tables([part async for part in queries.rows(manifest, window.offset, end)])
    tables = [await queries.front.versions.load(each, Table) for each in manifest.table_names]
    total = sum(len(table.chunks) for table in tables)
    return await asyncio.to_thread(lambda: to_json(_view(manifest, cells, window.offset, total)))


def _view(manifest: Manifest, cells: pa.Table, offset: int, total: int) -> dict[str, Any]:
    answer, counts = manifest.answer, manifest.counts()
    columns, contenders = _columns(manifest, cells), answer.contenders
    for output in manifest.measures:
        columns[output]["error"] = _widest_error(manifest, output)
    return {
        "job": manifest.job,
        "version": manifest.version,
        "table_version": manifest.table,
        "moves": manifest.moves,
        "rehomed": manifest.rehomed,
        "grade": manifest.grade,
        "ready": manifest.grade != "estimate",
        "exact": manifest.exact,
        "confidence": manifest.confidence,
        "cost": manifest.cost,
        "elapsed": manifest.elapsed,
        "chunks": counts | {"unread": total - sum(counts.values())},
        "counted_from": counted_from(manifest),
        "rows": manifest.num_rows,
        "offset": offset,
        "columns": columns,
        "headline": answer.headline,
        "in_doubt": answer.in_doubt,
        "contenders": None if contenders is None else _columns(manifest, contenders),
        "unseen": answer.unseen,
        "omitted": answer.omitted,
        "waiting_on": answer.waiting_on,
        "stale": manifest.stale,
        "absent": manifest.absent,
        "set_aside": manifest.aside,
        "checked": manifest.checked,
        "reused": manifest.reused,
    }


def _columns(manifest: Manifest, cells: pa.Table) -> list[dict[str, Any]]:
    columns = [
        {"name": name, "type": str(values.type), "values": to_python(values)}
        for name, values in zip(manifest.names, manifest.values(cells).columns, strict=True)
    ]
    for key, outputs, part in (
        ("low", manifest.measures, manifest.low),
        ("high", manifest.measures, manifest.high),
        ("subtotal", manifest.subtotals, manifest.subtotal),
    ):
        for output, values in zip(outputs, part(cells).columns, strict=True):
            columns[output][key] = to_python(values)
    return columns


def _widest_error(manifest: Manifest, output: int) -> float | None:
    """Of a measure's bounds in the headline rows, as a share of the value. None is unlimited."""
    if manifest.exact:
        return 0.0
    cells, rows = manifest.answer.cells, manifest.answer.headline
    parts = [cells[f"{part}{output}"] for part in ("v", "lo", "hi")]
    kinds = pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal
    if not rows or not any(is_a(parts[0].type) for is_a in kinds):
        return None
    value, low, high = (part.cast(pa.float64(), safe=False).to_numpy()[rows] for part in parts)
    with np.errstate(all="ignore"):
        shares = np.maximum(value - low, high - value) / np.abs(value)
    widest = float(np.where(low == high, 0, shares).max())
    return widest if np.isfinite(widest) else None
