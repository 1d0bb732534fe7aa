"""The routes that manage tables."""

import asyncio
import hashlib
import secrets
from collections.abc import Callable
from functools import partial
from typing import Any

from aiohttp import web
from msgspec import Struct
from msgspec.structs import astuple

from foresum.gateway.http.calls import (
    CALLER,
    FRONT,
    LIMITS,
    ask,
    body_of,
    is_waiting,
    options_of,
    reply,
    since_of,
)
from foresum.gateway.http.uploads import RECEIVING_SECONDS, InFlight, expanded_size, read_upload
from foresum.gateway.tokens import checked_name
from foresum.model.catalog.access import Grant
from foresum.model.catalog.purge import GetPurge, PurgeTable
from foresum.model.errors import QueryError, Refused, Unavailable
from foresum.model.messages import service
from foresum.model.messages.api import (
    KEY_HEADER,
    Announcement,
    NewTable,
    Sharing,
    TableOptions,
    Waiver,
)

TABLE = "/v1/tables/{name:[^/]+}"
UPLOAD = "upload"
IN_FLIGHT = web.AppKey("uploads", InFlight)
routes = web.RouteTableDef()


class Upload(Struct):
    replace: bool = False
    private: bool | None = None


@routes.get("/v1/tables")
async def list_tables(request: web.Request) -> web.Response:
    return reply(await ask(request, service.ListTables(request[CALLER])))


@routes.get(TABLE)
async def get_table(request: web.Request) -> web.Response:
    return reply(await ask(request, service.GetTable(request[CALLER], request.match_info["name"])))


@routes.get(TABLE + "/columns")
async def get_columns(request: web.Request) -> web.Response:
    question = service.GetColumns(request[CALLER], request.match_info["name"])
    return reply(await ask(request, question))


@routes.get(TABLE + "/sampled")
async def wait_sampled(request: web.Request) -> web.Response:
    question = service.AwaitSamples(request[CALLER], request.match_info["name"])
    while (table := await ask(request, question)) is None:
        if not is_waiting(request):
            raise Unavailable("the caller has hung up")
    return reply(table)


@routes.get("/v1/revision")
async def get_revision(request: web.Request) -> web.Response:
    return reply(await ask(request, service.GetRevision(request[CALLER])))


@routes.put(TABLE)
async def add(request: web.Request) -> web.Response:
    _require_no_query(request)
    return await _write(request, service.AddTable, await body_of(request, NewTable))


@routes.patch(TABLE)
async def alter(request: web.Request) -> web.Response:
    _require_no_query(request)
    return await _write(request, service.AlterTable, await body_of(request, TableOptions))


@routes.post(TABLE + "/refresh")
async def refresh(request: web.Request) -> web.Response:
    return await _write(request, service.RefreshTable, *astuple(options_of(request, Waiver)))


@routes.post(TABLE + "/files")
async def announce(request: web.Request) -> web.Response:
    _require_no_query(request)
    files = await body_of(request, Announcement) if await request.read() else Announcement()
    return await _write(request, service.AnnounceFiles, files)


async def receive_upload(request: web.Request) -> None:
    """Comes before anything else reads an upload's body, so that no user can fill the memory."""
    in_flight, user = request.app[IN_FLIGHT], request[CALLER].user
    if not (most_mb := request.app[LIMITS].lookup_mb):
        raise Refused("nothing can be uploaded, as limits.lookup_mb is 0")
    stated = None if "Content-Encoding" in request.headers else request.content_length
    share = 1.0 if stated is None else stated / (most_mb << 20)
    in_flight.admit(user, share)
    try:
        with in_flight.holding(user, share):
            await asyncio.wait_for(request.read(), RECEIVING_SECONDS)
    except TimeoutError as error:
        raise Unavailable(f"the upload took over {RECEIVING_SECONDS:.0f} s to arrive") from error


@routes.put(TABLE + "/rows", name=UPLOAD)
async def upload(request: web.Request) -> web.Response:
    name, stream = request.match_info["name"], await request.read()
    asked = options_of(request, Upload)
    most_mb, user = request.app[LIMITS].lookup_mb, request[CALLER].user
    share = await asyncio.to_thread(expanded_size, stream) / (most_mb << 20)
    request.app[IN_FLIGHT].admit(user, share)
    with request.app[IN_FLIGHT].holding(user, share):
        rows = await asyncio.to_thread(lambda: len(read_upload(name, stream, most_mb)))
        return await _write(request, service.UploadTable, stream, rows, *astuple(asked))


@routes.delete(TABLE)
async def drop(request: web.Request) -> web.Response:
    return await _write(request, service.DropTable)


@routes.put(TABLE + "/readers/{user:[^/]+}")
@routes.delete(TABLE + "/readers/{user:[^/]+}")
@routes.put(TABLE + "/groups/{group:[^/]+}")
@routes.delete(TABLE + "/groups/{group:[^/]+}")
async def share(request: web.Request) -> web.Response:
    user, group = (checked_name(request.match_info.get(key, "")) for key in ("user", "group"))
    if is_granted := request.method == "PUT":
        _require_no_query(request)
    asked = await body_of(request, Sharing) if is_granted and await request.read() else Sharing()
    return await _write(request, service.ShareTable, Grant(user, group, asked.columns), is_granted)


@routes.post(TABLE + "/purge")
async def purge(request: web.Request) -> web.Response:
    return await _write(request, PurgeTable)


@routes.get(TABLE + "/purge")
async def get_purge(request: web.Request) -> web.Response:
    return reply(await ask(request, GetPurge(request[CALLER], request.match_info["name"])))


def _require_no_query(request: web.Request) -> None:
    """To ignore `?private=true` or `?columns=` would share more than was meant."""
    if request.query:
        raise QueryError("bad request: this route takes its options in the body, not in the URL")


async def _write(
    request: web.Request, kind: Callable[..., service.TableWrite[Any]], *details: object
) -> web.Response:
    """Attempts are at one call if they have the same key, caller, route and body."""
    caller, since = request[CALLER], since_of(request)
    key = request.headers.get(KEY_HEADER) or secrets.token_hex(16)
    digest = hashlib.sha256(ascii((key, caller.user, request.method, request.path_qs)).encode())
    await asyncio.to_thread(digest.update, await request.read())
    name = request.match_info["name"]
    with request.app[FRONT].ticket(partial(is_waiting, request)) as ticket:
        write = kind(caller, name, digest.hexdigest()[:32], since, ticket, *details)
        table = await ask(request, write)
    return web.Response(status=204) if table is None else reply(table)
